package org.offpay.node.warmup;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.CutSnapshot;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.query.ListPendingCredits;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.ledger.api.query.ReadSyncState;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.ScanStatement;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.node.replica.ShardReplica;
import org.offpay.node.warmup.SigningPayer.HintedPayment;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.transport.Futures;

/** Sends a shard's leader each kind of call that a storm contains, and checks the answers. */
record SyntheticTraffic(ShardReplica leader, OnlineKeys keys, SigningKey payerKey) {
  private static final int PAYERS_PER_ROUND = 128;
  private static final int BATCHED_SERIAL_COUNT = 8;
  private static final int OVERSPENT_SERIAL = BATCHED_SERIAL_COUNT;
  private static final int SERIAL_COUNT = OVERSPENT_SERIAL + 1;
  private static final int LONE_PAYMENT_COUNT = 128;
  private static final int SIGNED_PAYMENT_COUNT = LONE_PAYMENT_COUNT + 24;
  private static final int ROUNDS_PER_CUT = 8;
  private static final long CALL_TIMEOUT_SECONDS = 60;

  void sendRound(int round) {
    List<SyntheticPayer> payers = createPayers(round);
    sendPayments(payers, 0, BATCHED_SERIAL_COUNT, 1, Outcome.SETTLED);
    sendSignedPayments(round);
    sendPayments(payers, 0, 1, 1, Outcome.SETTLED);
    sendPayments(payers, 0, 1, 2, Outcome.SERIAL_CONFLICT);
    sendPayments(payers, OVERSPENT_SERIAL, 1, SyntheticPayer.CEILING, Outcome.OVERSPEND);
    sendRequests(
        Stream.concat(
            Stream.of(new SealOutbox(0)),
            payers.stream()
                .map(SyntheticPayer::wallet)
                .<ShardRequest<?>>flatMap(SyntheticTraffic::createReads)));
    if ((round + 1) % ROUNDS_PER_CUT == 0) {
      sendRequests(Stream.of(new CutSnapshot(round)));
      sendRequests(Stream.of(new ReadSnapshotSummary(round)));
    }
  }

  @SuppressWarnings("NullAway") // javac 17 does not expose array annotations from class files.
  private static Stream<ShardRequest<?>> createReads(WalletId wallet) {
    return Stream.of(
        new ReadSyncState(wallet, new byte[Limits.PUBLIC_KEY_LENGTH]),
        new ReadWallet(wallet),
        new ListPendingCredits(new long[] {wallet.value()}),
        new ScanStatement(wallet, 0, Long.MAX_VALUE, 0, Long.MAX_VALUE, null, null, false, 4));
  }

  private List<SyntheticPayer> createPayers(int round) {
    List<SyntheticPayer> payers =
        sendRequests(
                IntStream.range(0, PAYERS_PER_ROUND)
                    .mapToObj(index -> SyntheticPayer.createRegistration(round + "-" + index, 0)))
            .stream()
            .map(reply -> new SyntheticPayer(((RegisterWallet.Result) reply.result()).wallet()))
            .toList();
    sendRequests(
        payers.stream()
            .<ShardRequest<?>>flatMap(
                payer ->
                    Stream.of(
                        payer.createDeposit(),
                        payer.createAllowanceRequest(
                            SERIAL_COUNT, Limits.MAX_DURATION_MILLIS, 0))));
    return payers;
  }

  private void sendSignedPayments(int round) {
    Reply.Success registration =
        awaitResult(sendRequest(SyntheticPayer.createRegistration("signed-" + round, 0)));
    SyntheticPayer wallet =
        new SyntheticPayer(((RegisterWallet.Result) registration.result()).wallet());
    SigningPayer payer =
        new SigningPayer(wallet, keys.getBankId(), payerKey, payerKey.getPublicKey());
    sendRequests(
        Stream.of(
            wallet.createDeposit(),
            wallet.createAllowanceRequest(
                payer.publicKey(), SIGNED_PAYMENT_COUNT, Limits.MAX_DURATION_MILLIS, 0)));
    List<HintedPayment> payments =
        IntStream.range(0, SIGNED_PAYMENT_COUNT)
            .mapToObj(serial -> payer.signPayment(serial, 1, serial >= LONE_PAYMENT_COUNT))
            .toList();
    // A lone payment gets a log entry at once, so these exercise the code that runs per entry.
    payments
        .subList(0, LONE_PAYMENT_COUNT)
        .forEach(payment -> requestReceipts(payer, List.of(payment)));
    // The same again as copies, with a batch of new payments.
    requestReceipts(payer, payments);
  }

  private void requestReceipts(SigningPayer payer, List<HintedPayment> payments) {
    int keyId = keys.getSigner().keyId();
    SignedDecisions answers =
        awaitResult(leader.answerPayments(payer.createRequest(payments, keyId)));
    for (int index = 0; index < payments.size(); index++) {
      if (answers.getSignerId(index) != keyId
          || Decision.unpack(answers.getDecision(index)).outcome() != Outcome.SETTLED) {
        throw new IllegalStateException("a signed synthetic payment got no receipt");
      }
    }
  }

  private void sendPayments(
      List<SyntheticPayer> payers,
      int firstSerial,
      int serialCount,
      long amount,
      Outcome expected) {
    ByteBuffer batch = ByteBuffer.allocate(payers.size() * serialCount * Decision.PAYMENT_LENGTH);
    for (int serial = firstSerial; serial < firstSerial + serialCount; serial++) {
      for (int index = 0; index < payers.size(); index++) {
        int offset = batch.position();
        SyntheticPayer payee = payers.get((index + serial + 1) % payers.size());
        payers.get(index).appendPayment(batch, serial, payee.wallet());
        batch.putLong(offset + PaymentLayout.AMOUNT_OFFSET, amount);
      }
    }
    long[] decisions = awaitResult(leader.decidePayments(batch.flip()));
    if (Arrays.stream(decisions)
        .anyMatch(packed -> Decision.unpack(packed).outcome() != expected)) {
      throw new IllegalStateException("a synthetic payment did not have outcome " + expected);
    }
  }

  private List<Reply.Success> sendRequests(Stream<? extends ShardRequest<?>> requests) {
    return awaitResult(Futures.collectResults(requests.map(this::sendRequest).toList()));
  }

  /** Also decodes the request and encodes the reply, as a call over the network does. */
  private CompletableFuture<Reply.Success> sendRequest(ShardRequest<?> request) {
    byte[] encoded = ShardCodec.encodeRequest(request);
    return leader
        .executeRequest(ShardCodec.decodeRequest(encoded), encoded)
        .thenApply(
            reply -> {
              ShardCodec.encodeReply(reply);
              if (reply instanceof Reply.Success success) {
                return success;
              }
              throw new IllegalStateException("a synthetic request was refused: " + reply);
            });
  }

  private static <T> T awaitResult(CompletableFuture<T> call) {
    return call.orTimeout(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
