package org.offpay.ledgerclient.document;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.ConfigException;
import org.offpay.cluster.config.DocumentType;
import org.offpay.io.Checksums;
import org.offpay.io.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The checksummed file in which a process keeps a document's latest version. Thread-safe. */
final class DocumentCache {
  private static final Logger logger = LoggerFactory.getLogger(DocumentCache.class);

  /**
   * The file's content.
   *
   * @param checksum covers {@code version} and {@code content}; releases before 0.5.0 wrote none
   */
  record CachedDocument(long version, byte[] content, @Nullable Integer checksum) {
    static CachedDocument create(long version, byte[] content) {
      return new CachedDocument(version, content, computeChecksum(version, content));
    }

    /** Returns whether it only records that the cluster had version 0. */
    boolean isInitialMarker() {
      return version == 0 && content.length == 0;
    }
  }

  private final Path file;
  private final AtomicLong repairCount = new AtomicLong();
  private byte @Nullable [] expectedBytes;
  private long expectedVersion;

  DocumentCache(Path file) {
    this.file = file;
  }

  Path getFile() {
    return file;
  }

  long getRepairCount() {
    return repairCount.get();
  }

  /** Returns nothing if the file is missing or damaged, as on a new disk. */
  synchronized Optional<CachedDocument> readDocument(DocumentType<?> type) {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      byte[] bytes = ConfigCodec.readBytes(file);
      CachedDocument cached = ConfigCodec.decode(bytes, CachedDocument.class, file.toString());
      if (cached.checksum() == null) {
        type.decodeFileContent(file, cached.content());
      } else if (cached.checksum() == computeChecksum(cached.version(), cached.content())) {
        expectedBytes = bytes;
        expectedVersion = cached.version();
      } else {
        throw new ConfigException(file + ": checksum mismatch");
      }
      return Optional.of(cached);
    } catch (ConfigException e) {
      if (e.getCause() instanceof FileSystemException) {
        throw e; // The file could not be opened, which says nothing about its content.
      }
      logger.error("Ignoring a damaged cache: {}", e.getMessage());
      renameDamagedFile();
      return Optional.empty();
    }
  }

  synchronized void writeDocument(long version, byte[] content) {
    expectedBytes = ConfigCodec.encode(CachedDocument.create(version, content));
    expectedVersion = version;
    restoreExpectedBytes();
  }

  /** Does nothing if a version is cached. */
  synchronized void writeInitialMarker() {
    if (expectedBytes == null && !Files.exists(file)) {
      writeDocument(0, new byte[0]);
    }
  }

  /** Rewrites the file from memory if it is damaged. */
  synchronized void scrubFile() {
    if (expectedBytes != null && !holdsOtherVersion() && restoreExpectedBytes()) {
      logger.warn("Rewrote the damaged cache {}", file);
      repairCount.incrementAndGet();
    }
  }

  /** An operator's commands share a cache, so the file may hold a later intact version. */
  private boolean holdsOtherVersion() {
    try {
      CachedDocument cached = ConfigCodec.read(file, CachedDocument.class);
      return cached.version() > expectedVersion
          && Objects.equals(cached.checksum(), computeChecksum(cached.version(), cached.content()));
    } catch (ConfigException e) {
      return false;
    }
  }

  private boolean restoreExpectedBytes() {
    try {
      return DurableFiles.repairFile(file, requireNonNull(expectedBytes));
    } catch (IOException e) {
      logger.error("Cannot write the cache {}: {}", file, e.toString());
      return false;
    }
  }

  /** It is kept, because it could hold the last copy of a key. */
  private void renameDamagedFile() {
    repairCount.incrementAndGet();
    try {
      DurableFiles.rename(file, file.resolveSibling(file.getFileName() + ".corrupt"));
    } catch (IOException e) {
      throw new ConfigException(file + " is damaged and cannot be renamed: " + e, e);
    }
  }

  private static int computeChecksum(long version, byte[] content) {
    return Checksums.computeCrc32c(
        ByteBuffer.allocate(Long.BYTES).putLong(0, version), ByteBuffer.wrap(content));
  }
}
