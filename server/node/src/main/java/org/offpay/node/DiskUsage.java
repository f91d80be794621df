package org.offpay.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;

/** Measures a directory whose files are being created, hard-linked and deleted meanwhile. */
final class DiskUsage {
  private DiskUsage() {}

  /**
   * Sums the files whose path relative to {@code directory} matches {@code glob}, each inode once.
   */
  static long sumFileSizes(Path directory, String glob) {
    PathMatcher matcher = directory.getFileSystem().getPathMatcher("glob:" + glob);
    Map<Object, Long> sizesByInode = new HashMap<>();
    try {
      Files.walkFileTree(
          directory,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              if (matcher.matches(directory.relativize(file))) {
                sizesByInode.put(attributes.fileKey(), attributes.size());
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException error) {
              return FileVisitResult.CONTINUE;
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return sizesByInode.values().stream().mapToLong(Long::longValue).sum();
  }
}
