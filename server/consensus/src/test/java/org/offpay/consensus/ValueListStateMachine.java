package org.offpay.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.FileUtils;
import org.offpay.io.FileIo;

/** Appends the first 8 bytes of each entry to a list. Snapshots hold one file per 100 values. */
final class ValueListStateMachine implements ReplicatedStateMachine<ValueListStateMachine.Write> {
  static final int VALUES_PER_FILE = 100;
  private static final String UNREAD_FILE = "archive";
  static final String SHARED_DIRECTORY = "shared";

  static final class Write extends CompletableFuture<Void> implements Proposal {
    @Override
    public void fail(ReplicaUnavailableException cause) {
      completeExceptionally(cause);
    }
  }

  final Gate applyGate = new Gate();
  final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  /** If set, the first file of every snapshot is a hard link to it, as a sealed segment is. */
  volatile Path linkedFile;

  volatile boolean savesUnreadFile;
  volatile boolean hasStalledRead;
  volatile SharedFileSource sharedFileSource;

  /** Holds the shared files, to which each snapshot links. */
  final Path sharedDirectory;

  private final List<Long> values = new ArrayList<>();
  private final int latestEntryFormat;

  ValueListStateMachine(int latestEntryFormat, Path sharedDirectory) {
    this.sharedDirectory = sharedDirectory;
    this.latestEntryFormat = latestEntryFormat;
  }

  synchronized List<Long> getValues() {
    return List.copyOf(values);
  }

  @Override
  public int getLatestEntryFormat() {
    return latestEntryFormat;
  }

  @Override
  public void applyEntry(long index, ByteBuffer data, Write write) {
    applyGate.awaitOpen();
    synchronized (this) {
      values.add(data.getLong());
    }
    if (write != null) {
      write.complete(null);
    }
  }

  @Override
  public CompletableFuture<Map<Path, Long>> saveSnapshot(Path directory) {
    List<String> lines = getValues().stream().map(String::valueOf).toList();
    return CompletableFuture.runAsync(() -> writeFiles(directory.resolve("values"), lines))
        .thenApply(unused -> Map.of());
  }

  private void writeFiles(Path directory, List<String> lines) {
    try {
      Files.createDirectory(directory);
      linkFiles(sharedDirectory, directory.resolveSibling(SHARED_DIRECTORY));
      if (savesUnreadFile) {
        Files.writeString(directory.resolveSibling(UNREAD_FILE), "history");
      }
      for (int start = 0; start <= lines.size(); start += VALUES_PER_FILE) {
        int end = Math.min(start + VALUES_PER_FILE, lines.size());
        Path file = directory.resolve("%09d".formatted(start));
        if (linkedFile != null && start == 0) {
          Files.createLink(file, linkedFile);
        } else {
          Files.write(file, lines.subList(start, end));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void loadSnapshot(Path directory) throws IOException {
    values.clear();
    FileUtils.deleteDirectory(sharedDirectory.toFile());
    linkFiles(directory.resolve(SHARED_DIRECTORY), sharedDirectory);
    for (Path file : FileIo.listDirectory(directory.resolve("values"))) {
      Files.readAllLines(file).forEach(line -> values.add(Long.valueOf(line)));
    }
  }

  @Override
  public boolean isVerifiedOnRead(String name) {
    return name.equals(UNREAD_FILE) || isSharedFile(name, 0);
  }

  @Override
  public boolean isSharedFile(String name, long sizeBytes) {
    return name.startsWith(SHARED_DIRECTORY);
  }

  @Override
  public void setSharedFileSource(SharedFileSource source) {
    sharedFileSource = source;
  }

  private static void linkFiles(Path source, Path target) throws IOException {
    if (Files.exists(source)) {
      for (Path file : FileIo.listDirectory(source)) {
        Files.createLink(Files.createDirectories(target).resolve(file.getFileName()), file);
      }
    }
  }

  @Override
  public boolean hasStalledRead() {
    return hasStalledRead;
  }

  @Override
  public void onLeaderStart(long term) {}

  @Override
  public void onLeaderStop() {}

  @Override
  public void onFailure(Throwable cause) {
    failure.complete(cause);
  }
}
