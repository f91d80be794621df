package org.offpay.gateway.sync;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.MeterRegistry;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.wallet.BankInfo;
import org.offpay.api.wallet.SyncUpdates;
import org.offpay.banking.BankContext;
import org.offpay.banking.BankOperations;
import org.offpay.banking.SectionReader;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.http.ServerRequest;
import org.offpay.gateway.http.UploadLatency;
import org.offpay.gateway.packets.Intake;
import org.offpay.gateway.packets.RequestVerifier;
import org.offpay.gateway.packets.UploadAnswer;
import org.offpay.gateway.peers.GatewayAdvice;
import org.offpay.protocol.crypto.SignatureWithHint;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncExtensions;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.TokenKeys;
import org.offpay.protocol.upload.RefusalScope;
import org.offpay.protocol.upload.UploadResult;

/** Decides a sync request's packets, answers its section, and issues tokens. Thread-safe. */
public final class SyncService {
  /** Below a phone's first retransmission timeout, so a slow shard starts no TLS handshakes. */
  private static final long DATAGRAM_TIMEOUT_MILLIS = 700;

  /** How long verdicts over HTTPS wait for a section, which may need a slower shard. */
  private static final long MAX_VERDICT_DELAY_MILLIS = 1_000;

  private final BankOperations bank;
  private final Intake intake;
  private final ByteBudget budget;
  private final RequestVerifier verifier;
  private final UploadLatency latency;
  private final GatewayAdvice advice = new GatewayAdvice();
  private final SecureRandom random = new SecureRandom();

  /**
   * The response before its encoding, which is left to the transport's thread.
   *
   * @param reads completes once no ledger read of the request is left, which may be later
   */
  record Answer(
      List<UploadResult> results,
      long retryAfterSeconds,
      @Nullable RefusalScope refusalScope,
      SectionAnswer section,
      CompletableFuture<?> reads) {}

  public SyncService(
      BankOperations bank,
      Intake intake,
      ByteBudget budget,
      RequestVerifier verifier,
      MeterRegistry registry) {
    latency = new UploadLatency(registry);
    this.bank = bank;
    this.intake = intake;
    this.budget = budget;
    this.verifier = verifier;
  }

  public GatewayAdvice getAdvice() {
    return advice;
  }

  OnlineKeys getKeys() {
    return bank.context().getKeys();
  }

  /** See {@link Intake#prepareStop}. */
  void prepareStop() {
    intake.prepareStop();
  }

  /** See {@link Intake#keepRefusedPackets}. */
  void keepRefusedPackets(List<byte[]> packets) {
    intake.keepRefusedPackets(packets);
  }

  /** See {@link Intake#getBatchDelayNanos}. */
  long getBatchDelayNanos(long leadNanos) {
    return intake.getBatchDelayNanos(leadNanos);
  }

  /**
   * Starts the work, which nothing cancels. The result never fails.
   *
   * @param token that of the request's datagram, or null over HTTPS
   * @param http null for a datagram
   * @param loop the request's event loop, which runs its timer
   */
  CompletableFuture<Answer> answerRequest(
      SyncRequest request,
      @Nullable DatagramToken token,
      @Nullable ServerRequest http,
      ScheduledExecutorService loop) {
    CompletableFuture<UploadAnswer> upload = submitPackets(request.packets(), http);
    SyncSection section = request.section();
    if (section == null) {
      return upload.thenApply(done -> createAnswer(done, SectionAnswer.NONE, upload));
    }
    SyncHoldings holdings = request.holdings();
    byte[] key = section.claims().key().toBytes();
    byte[] message = section.claims().bindMessage(getKeys().getBankId(), token, holdings);
    var signed = new SignatureWithHint(section.signature().toBytes(), section.hint());
    CompletableFuture<Boolean> signatureCheck = verifier.queueSignature(key, message, signed);
    SectionReader reader = new SectionReader(bank, section, signatureCheck);
    CompletableFuture<SectionAnswer> timely = new CompletableFuture<>();
    // Over HTTPS, a refusal of all packets is an error status, which has no section.
    BooleanSupplier isAbandoned =
        () -> timely.isDone() || (token == null && upload.getNow(UploadAnswer.EMPTY).isRefused());

    CompletableFuture<SectionAnswer> reads =
        bank.policies()
            .waitForFirstPoll()
            .thenCompose(
                unused -> readSection(request, reader, token == null, upload, isAbandoned));
    reads.thenAccept(timely::complete);
    if (token != null) {
      limitWait(timely, DATAGRAM_TIMEOUT_MILLIS, loop);
    } else if (!request.packets().isEmpty()) {
      limitWaitBesidePackets(timely, upload, loop);
    }
    return upload.thenCombine(timely, (done, answer) -> createAnswer(done, answer, reads));
  }

  /**
   * Over HTTPS, a section ends at the timeout of its upload, or soon after that has its results.
   */
  static void limitWaitBesidePackets(
      CompletableFuture<SectionAnswer> answer,
      CompletableFuture<?> upload,
      ScheduledExecutorService loop) {
    limitWait(answer, Intake.DEFAULT_TIMEOUT_MILLIS, loop);
    upload.thenRun(() -> limitWait(answer, MAX_VERDICT_DELAY_MILLIS, loop));
  }

  private CompletableFuture<SectionAnswer> readSection(
      SyncRequest request,
      SectionReader reader,
      boolean isHttps,
      CompletableFuture<UploadAnswer> upload,
      BooleanSupplier isAbandoned) {
    if (!hasBankInfo()) {
      return completedFuture(SectionAnswer.refuse(BankContext.UNCONFIRMED));
    }
    // A phone that lacks a restore epoch has a statement cursor of the lost ledger, and one that
    // lacks the bank's terms has planned its load under others.
    boolean isCurrent = !lacksBankInfo(request);
    LoadTask loadTask = isHttps && isCurrent ? LoadTask.tryStart(bank, verifier, request) : null;
    return new SectionTask(reader, request, loadTask, isCurrent, budget, isAbandoned).run(upload);
  }

  /** Answers a request for which the byte budget has no room. */
  Answer refuseRequest(SyncRequest request) {
    return createAnswer(
        intake.refuseUpload(request.packets()),
        request.section() == null
            ? SectionAnswer.NONE
            : SectionAnswer.refuse(Problem.of(ErrorCode.OVERLOADED, "the gateway lacks capacity")),
        completedFuture(UploadAnswer.EMPTY));
  }

  /**
   * Returns the seconds after which a phone may return with {@code packetCount} refused packets.
   */
  long scheduleRetry(int packetCount) {
    return intake.scheduleRetry(packetCount);
  }

  SyncResponse createResponse(SyncRequest request, @Nullable DatagramToken token, Answer answer) {
    Optional<BankInfo> info = bank.policies().findBankInfo();
    SectionAnswer section = answer.section();
    SyncRefusal refusal = section.createRefusal();
    boolean isOverloaded = refusal != null && refusal.reason() == SyncRefusal.Reason.OVERLOADED;
    byte[] updates =
        token != null
            ? SyncUpdates.ofDenyListDate(section.denyListIssuedAtMillis()).encode()
            : new SyncUpdates(
                    info.filter(known -> lacksBankInfo(request, known)).orElse(null),
                    section.denyList(),
                    section.denyListIssuedAtMillis(),
                    section.identity(),
                    section.allowances(),
                    section.statement(),
                    section.problem(),
                    section.load())
                .encode();
    SyncResponse response =
        new SyncResponse(
                info.map(BankInfo::version).orElse(0L),
                (int) Math.max(answer.retryAfterSeconds(), isOverloaded ? 1 : 0),
                answer.results(),
                issueTokens(request.tokenCount(), token),
                refusal,
                section.status(),
                section.balance(),
                updates)
            .withVersionOf(request)
            .withAvoidedGateways(advice.getAvoidedMask());
    RefusalScope scope = answer.refusalScope();
    return scope == null
        ? response
        : response.withExtension(SyncExtensions.Tag.REFUSAL_SCOPE, scope.encodeExtension());
  }

  boolean lacksBankInfo(SyncRequest request) {
    return bank.policies().findBankInfo().filter(info -> lacksBankInfo(request, info)).isPresent();
  }

  private static Answer createAnswer(
      UploadAnswer upload, SectionAnswer section, CompletableFuture<?> reads) {
    return new Answer(
        upload.results(), upload.retryAfterSeconds(), upload.refusalScope(), section, reads);
  }

  private static void limitWait(
      CompletableFuture<SectionAnswer> answer, long timeoutMillis, ScheduledExecutorService loop) {
    if (!answer.isDone()) {
      Future<?> timer =
          loop.schedule(
              () -> answer.complete(SectionAnswer.TIMEOUT), timeoutMillis, TimeUnit.MILLISECONDS);
      answer.thenRun(() -> timer.cancel(false));
    }
  }

  private CompletableFuture<UploadAnswer> submitPackets(
      List<byte[]> packets, @Nullable ServerRequest http) {
    if (packets.isEmpty()) {
      return completedFuture(UploadAnswer.EMPTY);
    }
    long startNanos = System.nanoTime();
    CompletableFuture<UploadAnswer> upload = new CompletableFuture<>();
    intake.submitUpload(
        packets,
        http == null ? DATAGRAM_TIMEOUT_MILLIS : Intake.DEFAULT_TIMEOUT_MILLIS,
        answer -> {
          latency.recordUpload(startNanos, answer.results());
          advice.recordServiceTime(System.nanoTime() - startNanos);
          upload.complete(answer);
        });
    return upload;
  }

  /** A datagram under an earlier key gets none, because that key may have been stolen. */
  private List<DatagramToken> issueTokens(int count, @Nullable DatagramToken used) {
    TokenKeys keys = getKeys().getTokenKeys();
    if (count == 0 || (used != null && used.getKeyId() != keys.getSealingKeyId())) {
      return List.of();
    }
    List<DatagramToken> tokens = new ArrayList<>(count);
    while (tokens.size() < count) {
      tokens.add(keys.issueToken(random));
    }
    return tokens;
  }

  boolean hasBankInfo() {
    return bank.policies().findBankInfo().isPresent();
  }

  private static boolean lacksBankInfo(SyncRequest request, BankInfo info) {
    SyncHoldings holdings = request.holdings();
    return holdings != null && holdings.bankVersion() != requireNonNull(info.version());
  }
}
