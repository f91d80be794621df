package org.offpay.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.offpay.io.FileIo;

/** One bit that a test has flipped in a server's data directory. */
public final class FlippedBit {
  private final Path directory;
  private final Path file;
  private final Object inode;
  private final int offset;
  private final byte damagedByte;

  /** Stays open, so that no new file gets the inode's number. */
  private final FileChannel channel;

  /** Flips a random bit in the last file under {@code directory} that matches {@code glob}. */
  public FlippedBit(Path directory, String glob, RandomGenerator random) throws IOException {
    this.directory = directory;
    PathMatcher matcher = directory.getFileSystem().getPathMatcher("glob:" + glob);
    file =
        listFiles().stream()
            .filter(path -> matcher.matches(directory.relativize(path)))
            .max(Comparator.naturalOrder())
            .orElseThrow(() -> new NoSuchFileException(directory + "/" + glob));
    channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
    inode = readInode(file);
    byte[] content = Files.readAllBytes(file);
    int usedBytes = content.length;
    while (content[usedBytes - 1] == 0) {
      usedBytes--; // Direct I/O pads a growing file with zeros.
    }
    offset = random.nextInt(usedBytes);
    damagedByte = (byte) (content[offset] ^ (1 << random.nextInt(Byte.SIZE)));
    FileIo.writeFully(channel, offset, ByteBuffer.wrap(new byte[] {damagedByte}));
    channel.force(false);
  }

  /** Waits until no file in the directory, under any name, holds the flipped bit. */
  public void waitUntilRepaired() throws IOException {
    try (channel) {
      TestCluster.waitUntilAsserted(
          () -> assertThat(listDamagedFiles()).as("offset %d of %s", offset, file).isEmpty());
    }
  }

  private List<Path> listDamagedFiles() throws IOException {
    List<Path> links = new ArrayList<>();
    if (channel.size() > offset && FileIo.readFully(channel, offset, 1).get() == damagedByte) {
      for (Path candidate : listFiles()) {
        if (readInode(candidate).equals(inode)) {
          links.add(candidate);
        }
      }
    }
    return links;
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  private static Object readInode(Path file) throws IOException {
    return Files.getAttribute(file, "fileKey");
  }
}
