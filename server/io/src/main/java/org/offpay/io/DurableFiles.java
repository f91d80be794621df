package org.offpay.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;

/** Owner-only file writes that are atomic and survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file}, so that after a crash it holds either its old or its new content. */
  public static void write(Path file, byte[] content) throws IOException {
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    createDirectories(directory);
    Path temporaryFile =
        Files.createTempFile(
            directory,
            "." + file.getFileName(),
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.write(temporaryFile, content);
      sync(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    sync(directory);
  }

  /** Rewrites {@code file} unless it holds {@code expectedContent}, and returns whether it did. */
  public static boolean repairFile(Path file, byte[] expectedContent) throws IOException {
    try {
      if (Arrays.equals(Files.readAllBytes(file), expectedContent)) {
        return false;
      }
    } catch (IOException e) {
      // A missing or unreadable file is replaced too.
    }
    write(file, expectedContent);
    return true;
  }

  /** Durably creates {@code directory} and its missing parents, accessible by the owner only. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null || Files.isDirectory(directory)) {
      return;
    }
    createDirectories(parent);
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    sync(parent);
  }

  /** Renames within one directory, atomically and durably. */
  public static void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncParent(target);
  }

  /** Makes the creation or deletion of {@code path} durable. */
  public static void syncParent(Path path) throws IOException {
    sync(requireNonNull(path.toAbsolutePath().getParent()));
  }

  /** Calls fsync on a file or a directory. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
