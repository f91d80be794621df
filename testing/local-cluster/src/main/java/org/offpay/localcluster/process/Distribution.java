package org.offpay.localcluster.process;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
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
    List<String> command =
        new ArrayList<>(List.of("bash", getHome().resolve("bin/offpay").toString()));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  /** Returns the jar of {@code artifactId}, whatever its version. */
  static Path findLibrary(String artifactId) throws IOException {
    try (DirectoryStream<Path> jars =
        Files.newDirectoryStream(getHome().resolve("lib"), artifactId + "-[0-9]*.jar")) {
      return jars.iterator().next().toAbsolutePath();
    }
  }

  private static Path getHome() {
    String home = System.getProperty(HOME_PROPERTY);
    if (home == null) {
      throw new IllegalStateException(
          "system property " + HOME_PROPERTY + " must name the directory that holds bin/offpay");
    }
    return Path.of(home);
  }
}
