package org.offpay.gateway.packets;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.SyntheticPayer;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.KeyRingEditor;
import org.offpay.crypto.keyring.OfflineKeys;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.Decision;
import org.offpay.ledgerclient.cache.VerdictCacheService;
import org.offpay.ledgerclient.shard.ShardSaturatedException;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.transport.RpcException;

/** Shards that settle every payment once, and a key ring that a gateway may not have seen yet. */
public final class FakeCluster implements Cluster {
  public final Set<Integer> downShards = ConcurrentHashMap.newKeySet();
  public final Set<Integer> saturatedShards = ConcurrentHashMap.newKeySet();
  public final Map<PaymentId, Long> decisions = new ConcurrentHashMap<>();
  final AtomicInteger submittedPaymentCount = new AtomicInteger();
  final AtomicInteger spooledPaymentCount = new AtomicInteger();

  /** Decisions are returned only once this has completed. */
  public volatile CompletableFuture<Void> commitGate = CompletableFuture.completedFuture(null);

  volatile int shardCount = 2;
  volatile boolean isCacheUp;
  final VerdictCacheService cacheService = new VerdictCacheService(1 << 14);

  final AtomicInteger answeredCacheCallCount = new AtomicInteger();

  private final Path gatewayDirectory;
  private final OfflineKeys offlineKeys;
  private final AtomicLong timeMillis = new AtomicLong();
  private volatile OnlineKeys currentKeys;
  private volatile OnlineKeys knownKeys;
  private volatile int knownShardCount = shardCount;

  public FakeCluster(Path directory) throws IOException {
    gatewayDirectory = directory.resolve("gateway");
    currentKeys =
        openRing(
            KeyFiles.initializeBank(directory.resolve("offline"), Map.of(0, gatewayDirectory), 0));
    knownKeys = currentKeys;
    offlineKeys = KeyFiles.readOfflineKeys(directory.resolve("offline"));
  }

  /** Returns packets under the cluster's current keys. */
  public List<byte[]> createPackets(int shard, int count) {
    SyntheticPayer payer = new SyntheticPayer(currentKeys);
    return Stream.generate(() -> payer.createPacket(shard)).limit(count).toList();
  }

  /** Changes the ring. The gateway learns of it in {@link #confirmDocuments}. */
  void editRing(UnaryOperator<KeyRingEditor> change) {
    currentKeys =
        openRing(
            new KeyRingDocument(
                    change
                        .apply(KeyRingEditor.editRing(offlineKeys, currentKeys.getRing()))
                        .signRing())
                .decodeRing());
  }

  void rotateKey(KeyKind kind) {
    editRing(editor -> editor.publishKey(kind).activateKey(kind, 0));
  }

  @Override
  public OnlineKeys getKeys() {
    return knownKeys;
  }

  @Override
  public boolean hasShard(int shard) {
    return shard < knownShardCount;
  }

  @Override
  public CompletableFuture<?> confirmDocuments() {
    if (downShards.contains(0)) {
      return new CompletableFuture<>();
    }
    knownKeys = currentKeys;
    knownShardCount = shardCount;
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public int selectCacheNode(PacketDigest digest) {
    return 0;
  }

  @Override
  public CompletableFuture<byte[]> callCacheNode(
      int nodeId, Supplier<byte[]> request, long timeoutMillis) {
    if (!isCacheUp) {
      return CompletableFuture.failedFuture(
          new RpcException(RpcException.Reason.UNREACHABLE, "it is down"));
    }

    CompletableFuture<byte[]> response = new CompletableFuture<>();
    CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () ->
                cacheService
                    .answerRequest(request.get())
                    .thenAccept(response::complete)
                    .thenRun(answeredCacheCallCount::incrementAndGet));
    return response;
  }

  @Override
  public CompletableFuture<long[]> decidePayments(
      int shard, byte[] payments, boolean isSpooled, long timeoutMillis) {
    if (saturatedShards.contains(shard)) {
      return CompletableFuture.failedFuture(new ShardSaturatedException(shard));
    }
    if (downShards.contains(shard)) {
      return CompletableFuture.failedFuture(
          new ShardUnavailableException(shard, false, "it is down"));
    }
    long[] answer = new long[payments.length / Decision.PAYMENT_LENGTH];
    submittedPaymentCount.addAndGet(answer.length);
    spooledPaymentCount.addAndGet(isSpooled ? answer.length : 0);
    Arrays.setAll(
        answer,
        index -> {
          int offset = index * Decision.PAYMENT_LENGTH;
          int keyId = ByteBuffer.wrap(payments).getShort(offset + PaymentLayout.SIGNED_LENGTH);
          return decisions.computeIfAbsent(
              PaymentId.compute(payments, offset),
              unused -> Decision.pack(Outcome.SETTLED, keyId, timeMillis.incrementAndGet()));
        });
    return commitGate.thenApply(unused -> answer);
  }

  private OnlineKeys openRing(KeyRing ring) {
    return new OnlineKeys(
        NativeCryptoProvider.INSTANCE, ring, KeyFiles.readWrappingKey(gatewayDirectory));
  }
}
