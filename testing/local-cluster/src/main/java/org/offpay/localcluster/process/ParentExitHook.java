package org.offpay.localcluster.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.List;

/**
 * Runs an {@code offpay} command when this JVM exits. Unlike a shutdown hook, it also runs after
 * SIGKILL or a crash: a shell waits for the end of a pipe that only this JVM holds open.
 */
public final class ParentExitHook {
  private static final String SCRIPT = "trap '' HUP INT TERM; read -r line; exec \"$@\"";

  private final Process shell;

  private ParentExitHook(Process shell) {
    this.shell = shell;
  }

  public static ParentExitHook install(List<String> offpayArguments) throws IOException {
    ProcessBuilder builder = Distribution.createProcessBuilder(offpayArguments);
    builder.command().addAll(0, List.of("sh", "-c", SCRIPT, "offpay-exit-hook"));
    return new ParentExitHook(
        builder.redirectErrorStream(true).redirectOutput(Redirect.DISCARD).start());
  }

  public void cancel() {
    shell.destroyForcibly();
  }
}
