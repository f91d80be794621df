package org.offpay.localcluster.process;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The installed {@code bin} and {@code lib} directories that this process was started from. */
public final class Distribution {
  private static final String HOME_PROPERTY = "offpay.home";

  private Distribution() {}

  /**
   * Returns a builder of an {@code offpay} process on this JVM's JDK. The script replaces itself
   * with the JVM, so signals to the process reach the JVM.
   */
  public static ProcessBuilder createProcessBuilder(List<String> arguments) {
    String home = System.getProperty(HOME_PROPERTY);
    if (home == null) {
      throw new IllegalStateException(
          "system property " + HOME_PROPERTY + " must name the directory that holds bin/offpay");
    }
    List<String> command = new ArrayList<>(List.of("bash", Path.of(home, "bin/offpay").toString()));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }
}
