package org.offpay.gateway.spool;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads what a spool has written to its directory. No write may run concurrently. */
public final class SpoolReader {
  private final Path directory;
  private final String glob;
  private final Map<Path, Long> readByteCountsByFile = new HashMap<>();

  /** Reads the files whose names match {@code glob}. */
  public SpoolReader(Path directory, String glob) {
    this.glob = glob;
    this.directory = directory;
  }

  /** Returns the packets that were appended since the last call, unless their file was deleted. */
  public List<byte[]> readNewPackets() {
    List<byte[]> packets = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      for (Path file : files) {
        long offset = readByteCountsByFile.getOrDefault(file, 0L);
        if (Files.size(file) > offset) {
          try (InputStream input = Files.newInputStream(file)) {
            input.skipNBytes(offset);
            byte[] records = input.readAllBytes();
            readByteCountsByFile.put(file, offset + records.length);
            packets.addAll(SpoolCodec.decodeFormat3(records).packets());
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packets;
  }
}
