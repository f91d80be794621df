package org.offpay.node;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.tls.Identity;
import org.offpay.io.BlockReader;
import org.offpay.io.CriticalThreads;
import org.offpay.io.DurableFiles;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.PacketCopyCall.Backlog;
import org.offpay.ledgerclient.PacketCopyCall.CopyFile;
import org.offpay.ledgerclient.PacketCopyCall.Fetch;
import org.offpay.ledgerclient.PacketCopyCall.Store;
import org.offpay.node.proposal.AdmissionLimit;
import org.offpay.transport.RpcException;
import org.offpay.transport.ServiceHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the second copies of gateways' spooled packets, outside Raft, until a gateway has replayed
 * them. One thread owns the files.
 */
final class PacketCopyService implements ServiceHandler, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PacketCopyService.class);
  private static final Pattern FILE_NAME = Pattern.compile("(-?\\d{1,5})_(\\d{1,18})\\.copy");
  private static final long MAX_FILE_BYTES = 512 << 10;
  private static final long MAX_TOTAL_BYTES = 512 << 20;

  /** Copies must never fill the disk of the replicas. */
  private static final long MIN_FREE_BYTES = 256 << 20;

  /** A file is replayed this long after its creation or renewal. Meanwhile it collects records. */
  private static final long COLLECTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A fetched file is offered again after this time. */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** An unreadable file stays in the listing for this long. */
  private static final long UNREADABLE_LISTING_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final class StoredFile {
    final long id;
    final int partition;
    long byteCount;
    long nextFetchNanos;

    /** Null unless the latest read missed bytes, which a later one may get. */
    @Nullable Long unreadableSinceNanos;

    StoredFile(long id, int partition, long nextFetchNanos) {
      this.id = id;
      this.partition = partition;
      this.nextFetchNanos = nextFetchNanos;
    }
  }

  private record QueuedCall(PacketCopyCall call, CompletableFuture<byte[]> response) {}

  private final Path directory;
  private final LongSupplier clockNanos;

  private final AdmissionLimit limit = new AdmissionLimit("the unwritten packet copies", 16 << 20);
  private final BlockingQueue<QueuedCall> queue = new LinkedBlockingQueue<>();
  private final ExecutorService thread = CriticalThreads.createScheduler("packet-copies");

  /** In the order in which they are offered: a new or fetched file is last. */
  private final Map<Long, StoredFile> filesById = new LinkedHashMap<>();

  /** The files that have not been fetched yet, so their deletion cannot remove unread records. */
  private final Map<Integer, StoredFile> openFilesByPartition = new HashMap<>();

  PacketCopyService(Path directory, LongSupplier clockNanos) throws IOException {

    this.directory = directory;
    this.clockNanos = clockNanos;
    if (!Files.exists(directory)) {
      return;
    }
    try (var paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        Matcher name = FILE_NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          addFile(Long.parseLong(name.group(2)), Integer.parseInt(name.group(1))).byteCount =
              Files.size(path);
        }
      }
    }
  }

  @Override
  public CompletableFuture<byte[]> handleCall(Identity caller, ByteBuf payload) {
    byte[] encoded = ByteBufUtil.getBytes(payload);
    return limit.admitCall(
        encoded.length,
        () -> {
          CompletableFuture<byte[]> response = new CompletableFuture<>();
          queue.add(new QueuedCall(Cbor.decode(encoded, PacketCopyCall.class), response));
          thread.execute(this::executeQueuedCalls);
          return response;
        });
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  /** The calls share one fsync of each file, and fail together. */
  private void executeQueuedCalls() {
    List<QueuedCall> group = new ArrayList<>();
    queue.drainTo(group);
    List<Store> stores = new ArrayList<>();
    for (QueuedCall queued : group) {
      if (queued.call().store() != null) {
        stores.add(queued.call().store());
      }
    }
    boolean isStored = stores.isEmpty() || tryAppendRecords(stores);
    for (QueuedCall queued : group) {
      PacketCopyCall call = queued.call();
      if (call.store() != null && !isStored) {
        queued
            .response()
            .completeExceptionally(
                new RpcException(
                    RpcException.Reason.OVERLOADED,
                    "the packet copies are full, or their disk fails"));
        continue;
      }
      if (call.deletedFileId() != null) {
        deleteFile(call.deletedFileId());
      }
      if (call.backlog() != null) {
        call.backlog().deletedFileIds().forEach(this::deleteFile);
        call.backlog().renewedFileIds().forEach(this::renewFile);
      }
      CopyFile file = call.fetch() == null ? null : fetchFile(call.fetch());
      List<StoredFile> listed = call.fetch() == null ? List.of() : listFiles();
      queued.response().complete(Cbor.encode(createResult(listed, file)));
    }
  }

  private PacketCopyCall.Result createResult(List<StoredFile> listed, @Nullable CopyFile fetched) {
    return new PacketCopyCall.Result(
        listed.stream().map(file -> file.partition).distinct().toList(),
        fetched,
        /* minTimeMillis= */ 0,
        listed.stream()
            .filter(file -> file.partition == Backlog.PARTITION)
            .map(file -> file.id)
            .toList());
  }

  private void renewFile(long id) {
    StoredFile file = filesById.get(id);
    if (file != null) {
      file.nextFetchNanos = clockNanos.getAsLong() + COLLECTION_NANOS;
    }
  }

  private boolean tryAppendRecords(List<Store> stores) {
    try {
      DurableFiles.createDirectories(directory);
      if (filesById.values().stream().mapToLong(file -> file.byteCount).sum() >= MAX_TOTAL_BYTES
          || directory.toFile().getUsableSpace() < MIN_FREE_BYTES) {
        return false;
      }
      Set<Path> changedPaths = new HashSet<>();
      for (Store store : stores) {
        StoredFile file = openFilesByPartition.get(store.partition());
        if (store.fileId() != null) {
          file = addFile(store.fileId(), store.partition());
          changedPaths.add(directory);
        } else if (file == null || file.byteCount >= MAX_FILE_BYTES) {
          file =
              addFile(
                  ThreadLocalRandom.current().nextLong(PacketCopyCall.MAX_FILE_ID),
                  store.partition());
          openFilesByPartition.put(store.partition(), file);
          changedPaths.add(directory);
        }
        file.byteCount += store.records().length;
        changedPaths.add(
            Files.write(
                getPath(file),
                store.records(),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND));
      }
      for (Path path : changedPaths) {
        DurableFiles.sync(path);
      }
      return true;
    } catch (IOException e) {
      LOGGER.warn("Cannot store packet copies in {}: {}", directory, e.toString());
      openFilesByPartition.clear();
      return false;
    }
  }

  private @Nullable CopyFile fetchFile(Fetch fetch) {
    long nowNanos = clockNanos.getAsLong();
    for (StoredFile file : List.copyOf(filesById.values())) {
      if (nowNanos - file.nextFetchNanos < 0
          || fetch.excludedPartitions().contains(file.partition)) {
        continue;
      }
      file.nextFetchNanos = nowNanos + LEASE_NANOS;
      openFilesByPartition.remove(file.partition, file);
      // Files whose replays keep failing must not starve the others.
      filesById.remove(file.id);
      filesById.put(file.id, file);
      try {
        return new CopyFile(file.id, file.partition, readRecords(file, nowNanos));
      } catch (IOException e) {
        LOGGER.warn("Cannot read {}: {}", getPath(file), e.toString());
      }
    }
    return null;
  }

  /** Skips unreadable blocks, and throws only if no block is readable. */
  private byte[] readRecords(StoredFile file, long nowNanos) throws IOException {
    Long unreadableSinceNanos = file.unreadableSinceNanos;
    file.unreadableSinceNanos = null;
    try {
      return Files.readAllBytes(getPath(file));
    } catch (NoSuchFileException e) {
      return new byte[0];
    } catch (IOException e) {
      file.unreadableSinceNanos = Objects.requireNonNullElse(unreadableSinceNanos, nowNanos);
      try (SeekableByteChannel channel = Files.newByteChannel(getPath(file))) {
        byte[] records = BlockReader.readBlocks(channel, e);
        LOGGER.warn("Cannot read all of {}: {}", getPath(file), e.toString());
        return records;
      }
    }
  }

  /** Returns the files for which gateways of release 0.7.0 hold expiry during an upgrade. */
  private List<StoredFile> listFiles() {
    long nowNanos = clockNanos.getAsLong();
    return filesById.values().stream()
        .filter(
            file ->
                file.unreadableSinceNanos == null
                    || nowNanos - file.unreadableSinceNanos < UNREADABLE_LISTING_NANOS)
        .toList();
  }

  /** Needs no fsync, and may fail: replaying a decided packet changes nothing. */
  private void deleteFile(long id) {
    StoredFile file = filesById.get(id);
    if (file != null && file.unreadableSinceNanos == null) {
      filesById.remove(id);
      openFilesByPartition.remove(file.partition, file);
      try {
        Files.deleteIfExists(getPath(file));
      } catch (IOException e) {
        LOGGER.warn("Cannot delete {}: {}", getPath(file), e.toString());
      }
    }
  }

  private StoredFile addFile(long id, int partition) {
    StoredFile file = new StoredFile(id, partition, clockNanos.getAsLong() + COLLECTION_NANOS);
    filesById.put(id, file);
    return file;
  }

  private Path getPath(StoredFile file) {
    return directory.resolve(file.partition + "_" + file.id + ".copy");
  }
}
