package org.offpay.localcluster.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.input.ReversedLinesFileReader;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ServerId;

/**
 * One server of a local cluster, across its restarts. A pid file lets a later command find a server
 * that an earlier one started. Thread-safe.
 */
public final class ServerProcess {
  private static final String LOG_FILE_NAME = "server.log";
  private static final int STOP_TIMEOUT_SECONDS = 30;
  private static final int LOG_TAIL_LINE_COUNT = 5;

  private final ServerId id;
  private final Path directory;
  private final Path pidFile;
  private final Path temporaryDirectory;

  private @Nullable ProcessHandle process;
  private boolean paused;
  private ResourceUsage previousUsage = ResourceUsage.NONE;
  private ResourceUsage currentUsage = ResourceUsage.NONE;

  /** Attaches to the server of the real path {@code directory} if it is running. */
  public ServerProcess(ServerId id, Path directory) throws IOException {
    this.id = id;
    this.directory = directory;
    pidFile = directory.resolve("server.pid");
    temporaryDirectory = directory.resolve("tmp");
    if (Files.exists(pidFile)) {
      long pid = Long.parseLong(Files.readString(pidFile).strip());
      process = ProcessHandle.of(pid).filter(this::isThisServer).orElse(null);
    }
  }

  /** Returns whether this class has started a server from {@code directory}. */
  public static boolean hasEverStarted(Path directory) {
    return Files.exists(directory.resolve(LOG_FILE_NAME));
  }

  /** Starts the server unless it is running. */
  public synchronized void start(List<String> javaOptions, Optional<CpuList> cpus)
      throws IOException {
    if (isRunning()) {
      return;
    }
    previousUsage = getResourceUsage();
    currentUsage = ResourceUsage.NONE;
    // A killed JVM leaves its extracted JNI libraries behind.
    FileUtils.deleteDirectory(temporaryDirectory.toFile());
    Files.createDirectory(temporaryDirectory);
    process = createProcessBuilder(javaOptions, cpus).start().toHandle();
    paused = false;
    Files.writeString(pidFile, process.pid() + "\n");
  }

  /** Stops this server as {@link #stopAll} does. */
  public void stop() throws IOException {
    stopAll(List.of(this));
  }

  /**
   * Sends SIGTERM to all servers, SIGKILL to any that exceeds a timeout, and waits for the exits.
   */
  public static void stopAll(List<ServerProcess> servers) throws IOException {
    List<CompletableFuture<?>> exits = new ArrayList<>();
    for (ServerProcess server : servers) {
      Optional<ProcessHandle> running = server.findRunningProcess();
      if (running.isPresent()) {
        server.setPaused(false);
        server.sampleUsage();
        running.get().destroy();
        exits.add(
            running.get().onExit().completeOnTimeout(running.get(), STOP_TIMEOUT_SECONDS, SECONDS));
      }
    }
    exits.forEach(CompletableFuture::join);
    for (ServerProcess server : servers) {
      server.kill();
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  public synchronized void kill() throws IOException {
    if (process != null) {
      sampleUsage();
      process.destroyForcibly();
      process.onExit().join();
      process = null;
    }
    Files.deleteIfExists(pidFile);
  }

  /** Sends SIGSTOP or SIGCONT to a running server. */
  public synchronized void setPaused(boolean paused) throws IOException {
    long pid = findRunningProcess().orElseThrow(this::createExitException).pid();
    String command = "kill -s " + (paused ? "STOP " : "CONT ") + pid;
    if (new ProcessBuilder("sh", "-c", command).start().onExit().join().exitValue() != 0) {
      throw new IOException("'" + command + "' failed for " + id);
    }
    this.paused = paused;
  }

  /**
   * Pauses a running server for {@code pause} of every {@code period}, until the result is closed.
   */
  public synchronized Closeable startStutter(Duration pause, Duration period) throws IOException {
    long pid = findRunningProcess().orElseThrow(this::createExitException).pid();
    // One shell sends every signal, so that starting a process does not distort the period.
    String script =
        "while kill -s STOP %d; do sleep %s; kill -s CONT %d; sleep %s; done"
            .formatted(pid, pause.toMillis() / 1e3, pid, period.minus(pause).toMillis() / 1e3);
    Process shell = new ProcessBuilder("sh", "-c", script).start();
    return () -> {
      shell.destroyForcibly().onExit().join();
      setPaused(false);
    };
  }

  public synchronized Optional<ProcessHandle> findRunningProcess() {
    return Optional.ofNullable(process).filter(ProcessHandle::isAlive);
  }

  public boolean isRunning() {
    return findRunningProcess().isPresent();
  }

  /** Returns whether the server is running and not paused. */
  public synchronized boolean isActive() {
    return isRunning() && !paused;
  }

  /** Throws if the server has exited without {@link #stop} or {@link #kill}. */
  public synchronized void checkNotCrashed() {
    if (process != null && !process.isAlive()) {
      throw createExitException();
    }
  }

  /** Returns the usage of this server's current and earlier processes together. */
  public synchronized ResourceUsage getResourceUsage() {
    sampleUsage();
    return previousUsage.plus(currentUsage);
  }

  public Path getLogFile() {
    return directory.resolve(LOG_FILE_NAME);
  }

  private synchronized void sampleUsage() {
    if (process != null) {
      currentUsage = currentUsage.max(ResourceUsage.readUsage(process));
    }
  }

  private ProcessBuilder createProcessBuilder(List<String> javaOptions, Optional<CpuList> cpus) {
    ProcessBuilder builder =
        Distribution.createProcessBuilder(
            List.of(id.kind().getCommandName(), "--directory", directory.toString()));
    cpus.ifPresent(list -> builder.command().addAll(0, List.of("taskset", "-c", list.text())));
    List<String> allOptions = new ArrayList<>(javaOptions);
    allOptions.add("-Djava.io.tmpdir=" + directory.relativize(temporaryDirectory));
    builder.environment().put("OFFPAY_JAVA_OPTS", String.join(" ", allOptions));
    return builder
        .directory(directory.toFile())
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
  }

  /** After a crash or a reboot, the pid in the file may belong to an unrelated process. */
  private boolean isThisServer(ProcessHandle candidate) {
    return candidate.info().arguments().stream()
        .flatMap(Arrays::stream)
        .anyMatch(directory.toString()::equals);
  }

  private IllegalStateException createExitException() {
    try (ReversedLinesFileReader log =
        ReversedLinesFileReader.builder().setPath(getLogFile()).setCharset(UTF_8).get()) {
      return new IllegalStateException(
          id + " has exited; its log ends with:\n" + log.toString(LOG_TAIL_LINE_COUNT));
    } catch (IOException e) {
      return new IllegalStateException(id + " is not running", e);
    }
  }
}
