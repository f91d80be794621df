package org.offpay.gateway.packets;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.SyntheticPacketFactory;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyKind;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.KeyRingEditor;
import org.offpay.crypto.keyring.OfflineKeys;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.io.CriticalThreads;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.query.ReadEntryFormat;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.crypto.ParityHint;
import org.offpay.protocol.upload.PacketOpening.Opened;
import org.offpay.transport.Futures;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.RpcException;
import org.offpay.transport.Scheduler;
import org.offpay.transport.Service;

/**
 * Shards that settle every valid payment once, and a key ring that a gateway may not have seen yet.
 */
public final class FakeCluster implements Cluster, NodeCaller {
  private static final Scheduler SCHEDULER =
      Scheduler.of(CriticalThreads.createScheduler("fake-cluster"));

  public final Set<Integer> downShards = ConcurrentHashMap.newKeySet();
  public final Set<Integer> saturatedShards = ConcurrentHashMap.newKeySet();
  public final Map<PaymentId, Long> decisions = new ConcurrentHashMap<>();
  final AtomicInteger submittedPaymentCount = new AtomicInteger();
  final Set<Integer> probedShards = ConcurrentHashMap.newKeySet();

  /** Old copies for whose lookup the shard has no time. */
  final Set<PaymentId> deferredPayments = ConcurrentHashMap.newKeySet();

  /** Payments that the shard has no capacity to verify. */
  final Set<PaymentId> refusedPayments = ConcurrentHashMap.newKeySet();

  /** The keys with which the shards sign, if any. */
  volatile Supplier<@Nullable OnlineKeys> nodeKeySource;

  /** Decisions are returned only once this has completed. */
  public volatile CompletableFuture<Void> commitGate = CompletableFuture.completedFuture(null);

  volatile boolean hasConfirmedKeys = true;

  volatile int shardCount = 2;

  private final Path gatewayDirectory;
  private final OfflineKeys offlineKeys;
  private final AtomicLong timeMillis = new AtomicLong();
  private volatile OnlineKeys currentKeys;
  private volatile OnlineKeys knownKeys;
  private volatile ShardClient client;

  public FakeCluster(Path directory) throws IOException {
    this(directory, SCHEDULER);
  }

  /** The gateway takes its time from {@code clientScheduler}. */
  public FakeCluster(Path directory, Scheduler clientScheduler) throws IOException {
    client = new ShardClient(this, clientScheduler, createTopology());
    gatewayDirectory = directory.resolve("gateway");
    currentKeys =
        openRing(
            KeyFiles.initializeBank(
                directory.resolve("offline"), Map.of("gateway-0", gatewayDirectory), 0));
    knownKeys = currentKeys;
    nodeKeySource = () -> currentKeys;
    offlineKeys = KeyFiles.readOfflineKeys(directory.resolve("offline"));
  }

  /** Returns packets under the cluster's current keys. */
  public List<byte[]> createPackets(int shard, int count) {
    SyntheticPacketFactory payer = new SyntheticPacketFactory(currentKeys);
    return Stream.generate(() -> payer.createPacket(shard)).limit(count).toList();
  }

  /** Changes the ring. The gateway learns of it in {@link #confirmDocuments}. */
  public void editRing(UnaryOperator<KeyRingEditor> change) {
    currentKeys =
        openRing(
            new KeyRingDocument(
                    change
                        .apply(KeyRingEditor.editRing(offlineKeys, currentKeys.getRing()))
                        .signRing())
                .decodeRing());
  }

  /** Forgets what the gateway's process had in flight. */
  void restartClient() {
    client.close();
    client = new ShardClient(this, SCHEDULER, client.getTopology());
  }

  /** Gives the gateway the current ring, as any node can. */
  public void deliverKeys() {
    knownKeys = currentKeys;
  }

  void rotateKey(KeyKind kind) {
    editRing(editor -> editor.publishKey(kind).activateKey(kind, 0));
  }

  @Override
  public OnlineKeys getKeys() {
    return knownKeys;
  }

  @Override
  public boolean hasConfirmedKeys() {
    return hasConfirmedKeys;
  }

  @Override
  public ShardClient getShardClient() {
    return client;
  }

  @Override
  public CompletableFuture<?> confirmDocuments(long timeoutMillis) {
    if (downShards.contains(0)) {
      return CompletableFuture.failedFuture(new TimeoutException());
    }
    knownKeys = currentKeys;
    client.updateTopology(createTopology());
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<byte[]> call(
      int nodeId, Service service, ByteBuf request, long timeoutMillis) {
    byte[] bytes = ShardFrames.consumeRequest(request);

    return Futures.captureError(() -> callShard(ShardFrames.getShard(bytes), service, bytes))
        .whenCompleteAsync((response, error) -> {}, SCHEDULER);
  }

  @Override
  public void updateTopology(Topology topology) {}

  @Override
  public void close() {}

  private CompletableFuture<byte[]> callShard(int shard, Service service, byte[] request) {
    byte[] body = ShardFrames.getBody(request);
    if (downShards.contains(shard)) {
      throw new RpcException(RpcException.Reason.UNREACHABLE, "the shard is down");
    }
    if (service == Service.SHARD) {
      if (!(ShardCodec.decodeRequest(body) instanceof ReadEntryFormat)) {
        return new CompletableFuture<>(); // Like a request that waits for another shard.
      }
      probedShards.add(shard);
      return CompletableFuture.completedFuture(ShardFrames.encodeProbeResult());
    }
    if (saturatedShards.contains(shard)) {
      throw new RpcException(RpcException.Reason.OVERLOADED, "the queue is full");
    }
    SignedDecisions answers =
        ShardFrames.decidePayments(body, offset -> decidePayment(body, offset));
    int[] offsets = ShardFrames.listOffsets(body);
    for (int index = 0; index < offsets.length; index++) {
      signAnswer(answers, index, PaymentId.compute(body, offsets[index]));
    }
    byte[] response = ShardFrames.encodeAnswers(answers);
    return commitGate.thenApply(unused -> response);
  }

  private void signAnswer(SignedDecisions answers, int index, PaymentId paymentId) {
    Long packed = decisions.get(paymentId);
    OnlineKeys keys = nodeKeySource.get();
    if (keys != null && packed != null && packed == answers.getDecision(index)) {
      Decision decision = Decision.unpack(packed);
      BankSigner signer = keys.findSigner(decision.signingKeyId());
      if (signer != null) {
        answers.setSignature(
            index, signer.signVerdict(paymentId, decision.outcome(), decision.decidedAtMillis()));
      }
    }
  }

  private long decidePayment(byte[] payments, int offset) {
    submittedPaymentCount.incrementAndGet();
    if (refusedPayments.contains(PaymentId.compute(payments, offset))) {
      return SignedDecisions.REFUSED;
    }
    byte[] signedPayment =
        Arrays.copyOfRange(payments, offset, offset + PaymentLayout.SIGNED_LENGTH);
    if (!currentKeys
        .getPacketVerifier()
        .verifySignature(
            new Opened(
                PaymentId.compute(payments, offset), signedPayment, ParityHint.UNKNOWN, false))) {
      return SignedDecisions.INVALID_SIGNATURE;
    }
    if (deferredPayments.contains(PaymentId.compute(payments, offset))) {
      return Decision.DEFERRED;
    }

    int keyId = ByteBuffer.wrap(payments).getShort(offset + PaymentLayout.SIGNED_LENGTH);
    return decisions.computeIfAbsent(
        PaymentId.compute(payments, offset),
        unused -> Decision.pack(Outcome.SETTLED, keyId, timeMillis.incrementAndGet()));
  }

  private Topology createTopology() {
    return new Topology(
        1,
        List.of(new Topology.Node(0, new Address("node", 1), "zone", 2)),
        List.of(),
        IntStream.range(0, shardCount)
            .mapToObj(id -> new Topology.Shard(id, List.of(0), 0, Topology.ShardState.ACTIVE))
            .toList(),
        List.of());
  }

  private OnlineKeys openRing(KeyRing ring) {
    return new OnlineKeys(
        NativeCryptoProvider.INSTANCE, ring, KeyFiles.readWrappingKey(gatewayDirectory));
  }
}
