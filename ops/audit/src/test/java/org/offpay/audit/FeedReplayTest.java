package org.offpay.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.history.BankInstruction;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.history.RefundDetails;
import org.offpay.api.snapshot.ReplicaDigests.ReplicaDigest;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.snapshot.SnapshotRow;
import org.offpay.api.wallet.RefundId;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankId;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.Nonce;
import org.offpay.protocol.PayeeAddress;
import org.offpay.protocol.Payment;
import org.offpay.protocol.RequestId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;

/** Shows that each check of the full audit can fail. */
class FeedReplayTest {
  private static final BankId BANK = new BankId(new byte[BankId.LENGTH]);
  private static final WalletId PAYER = WalletId.of(0, 1);
  private static final WalletId PAYEE = WalletId.of(0, 2);

  private final Random random = new Random(1);
  private final SigningKey key =
      PortableCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(random));
  private final Allowance allowance =
      new Allowance(PAYER, AllowanceId.generate(random), WalletKey.of(key), 100, 100, 0, 10, 5, 9);
  private final List<LedgerEvent> feed = new ArrayList<>();
  private final WalletDifferences openingBalances = new WalletDifferences();
  private final Violations violations = new Violations();

  @TempDir private Path directory;
  private PaymentLog payments;

  @BeforeEach
  void settleFirstPayment() throws IOException {
    payments = new PaymentLog(directory);
    addEvent(EventType.DEPOSIT, 150, "deposit");
    feed.add(
        new LedgerEvent(
            0, 1, 0, EventType.ALLOWANCE, PAYER, 100, null, "allowance", null, allowance, null));
    addPayment(signPayment(0, 30), 30);
  }

  @AfterEach
  void closeLog() throws IOException {
    payments.close();
  }

  @Test
  void compareWithSnapshot_correctLedger_findsNothing() throws IOException {
    addEvent(EventType.ESCROW_RELEASE, 70, allowance.id().toString());
    assertThat(auditRows(120, 0, 30)).isEmpty();
  }

  @Test
  void compareWithSnapshot_misplacedMoneyWithEqualTotal_namesBothWallets() throws IOException {
    assertThat(auditRows(50, 69, 31))
        .contains("balance of wallet " + PAYEE, "by +1", "escrow of wallet " + PAYER, "by -1");
  }

  @Test
  void compareWithSnapshot_transferAndChargeback_countsBoth() throws IOException {
    addInstructedEvent(EventType.TRANSFER, 5, "fee", null);
    addInstructedEvent(EventType.REFUND, 20, feed.get(2).reference(), "dispute");

    assertThat(auditRows(75, 70, 5)).isEmpty();
  }

  @Test
  void applyEvents_referenceOfATransferUsedAgain_isViolation() throws IOException {
    addInstructedEvent(EventType.TRANSFER, 5, "fee", null);
    addInstructedEvent(EventType.REFUND, 5, feed.get(2).reference(), "fee");

    assertThat(auditRows(60, 70, 20)).contains("reuses an external reference");
  }

  @Test
  void applyEvents_chargebackAndRefundAboveThePayment_isViolation() throws IOException {
    addInstructedEvent(EventType.REFUND, 30, feed.get(2).reference(), "dispute");
    addTransfer(EventType.REFUND, PAYEE, PAYER, 1, feed.get(2).reference(), null);

    assertThat(auditRows(81, 70, -1)).contains("exceeds its payment");
  }

  @Test
  void applyEvents_transferWithoutActorOrRecipient_isViolation() throws IOException {
    addEvent(EventType.TRANSFER, 5, "fee");

    assertThat(auditRows(45, 70, 30))
        .contains("names no actor", "does not move money to another wallet");
  }

  @Test
  void applyEvents_serialSettledTwice_isViolation() throws IOException {
    addPayment(feed.get(2).signedPayment(), 30);
    assertThat(auditRows(50, 40, 60)).contains("reuses a serial");
  }

  @Test
  void applyEvents_ceilingExceeded_isViolation() throws IOException {
    addPayment(signPayment(1, 71), 71);
    assertThat(auditRows(50, -1, 101)).contains("exceeds its allowance");
  }

  @Test
  void applyEvents_paymentNotAsSigned_isViolation() throws IOException {
    addPayment(new SignedPayment(signPayment(1, 5).payment(), signPayment(1, 6).signature()), 5);
    addPayment(signPayment(2, 5), 6);
    assertThat(auditRows(50, 60, 41))
        .contains("invalid signature", "differs from what its payer signed");
  }

  @Test
  void applyEvents_wrongRelease_isViolation() throws IOException {
    addEvent(EventType.ESCROW_RELEASE, 71, allowance.id().toString());
    addEvent(EventType.ESCROW_RELEASE, 70, allowance.id().toString());
    assertThat(auditRows(191, 0, 30))
        .contains("differs from the unspent escrow", "follows the release");
  }

  @Test
  void applyEvents_missingEvent_isViolation() throws IOException {
    feed.remove(1);
    assertThat(auditRows(150, 0, 30)).contains("out of sequence", "has no allowance");
  }

  @ParameterizedTest
  @CsvSource({"50,0", "51,1"})
  void compareWithSnapshot_truncatedFeed_startsFromOpeningBalances(
      long openingBalance, int violationCount) throws IOException {
    FeedReplay replay =
        new FeedReplay(BANK, Cursor.parse("1"), openingBalances, payments, violations);
    assertThatThrownBy(() -> replay.setOpeningCursor(Cursor.parse("0")))
        .hasMessageContaining("newer export");
    replay.setOpeningCursor(Cursor.parse("2"));
    openingBalances.addAmount(PAYER, openingBalance);
    feed.remove(0);
    auditRows(replay, 50, 70, 30);
    assertThat(violations.getCount()).isEqualTo(violationCount);
  }

  @Test
  void checkRefunds_totalAbovePayment_isViolation() throws IOException {
    String paymentId = feed.get(2).reference();
    addTransfer(EventType.REFUND, PAYEE, PAYER, 30, paymentId, null);
    addTransfer(EventType.REFUND, PAYEE, PAYER, 1, paymentId, null);
    addPayment(signPayment(1, 1), 1);

    assertThat(auditRows(81, 69, 0))
        .isEqualTo("shard 0, position 4: refund " + paymentId + " exceeds its payment");
  }

  @Test
  void checkRefunds_idSharesOnlyAPrefixWithAPayment_isNotMatchedWithIt() throws IOException {
    String otherId = feed.get(2).reference().substring(0, 16) + "0".repeat(48);
    addTransfer(EventType.COMPENSATION, PAYER, PAYEE, 5, otherId, null);
    addTransfer(EventType.REFUND, PAYEE, PAYER, 5, otherId, createDetails(9));
    assertThat(auditRows(50, 70, 30)).isEmpty();
  }

  @Test
  void checkRefunds_replayedBeforeItsPaymentOrClaim_findsNothing() throws IOException {
    addTransfer(EventType.REFUND, PAYEE, PAYER, 5, computeId(signPayment(1, 5)), null);
    addTransfer(EventType.COMPENSATION, PAYER, PAYEE, 5, feed.get(3).reference(), null);
    SignedPayment payment = signPayment(2, 7);
    addTransfer(EventType.REFUND, PAYEE, PAYER, 7, computeId(payment), createDetails(2));
    addPayment(payment, 7);

    assertThat(auditRows(57, 63, 30)).isEmpty();
  }

  @Test
  void checkRefunds_wrongSenderPaymentIdOrSerial_isViolation() throws IOException {
    String paymentId = feed.get(2).reference();
    RefundDetails details = createDetails(9);
    addTransfer(EventType.REFUND, PAYEE, PAYER, 1, paymentId, details);
    addTransfer(EventType.REFUND, PAYEE, PAYER, 1, computeId(signPayment(1, 1)), details);
    addTransfer(EventType.REFUND, PAYER, PAYER, 1, paymentId, null);

    assertThat(auditRows(52, 70, 28))
        .contains(
            "names another serial",
            "reuses a refund id",
            "has no payment",
            "is not from the payee");
  }

  @Test
  void checkCompensations_repeatedOrForASettledPayment_isViolation() throws IOException {
    addTransfer(EventType.COMPENSATION, PAYER, PAYEE, 1, feed.get(2).reference(), null);
    addTransfer(EventType.COMPENSATION, PAYER, PAYEE, 1, feed.get(2).reference(), null);

    assertThat(auditRows(48, 70, 32)).contains("is paid twice", "is for a payment that settled");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void checkCompensations_followedByClaim_isViolationUnlessExactlyRepaid(long repaid)
      throws IOException {
    String paymentId = computeId(signPayment(7, 5));
    WalletId guarantee = WalletId.of(0, 77);
    addTransfer(EventType.COMPENSATION, guarantee, PAYEE, 2, paymentId, null);
    addTransfer(EventType.COMPENSATION, PAYER, guarantee, repaid, paymentId, null);
    addTransfer(EventType.COMPENSATION, PAYER, PAYEE, 5 - repaid, paymentId, null);

    String found = auditRows(45, 70, 35);

    assertThat(found.isEmpty()).as(found).isEqualTo(repaid == 2);
    assertThat(found.contains("is paid twice")).isEqualTo(repaid != 2);
  }

  @Test
  void readState_violationsThatSpanTwoCheckpoints_areFound() throws IOException {
    String paymentId = feed.get(2).reference();
    RefundDetails details = createDetails(0);
    addInstructedEvent(EventType.TRANSFER, 5, "fee", null);
    assertThat(continueAudit(55, 70, 25)).isEmpty();
    addTransfer(EventType.REFUND, PAYEE, PAYER, 20, paymentId, details);
    addPayment(signPayment(1, 60), 60);
    assertThat(continueAudit(75, 10, 65)).isEmpty();

    addTransfer(EventType.REFUND, PAYEE, PAYER, 11, paymentId, details);
    addTransfer(EventType.COMPENSATION, PAYER, PAYEE, 1, feed.get(5).reference(), null);
    addInstructedEvent(EventType.TRANSFER, 5, "fee", null);
    addPayment(feed.get(2).signedPayment(), 30);

    assertThat(continueAudit(90, -20, 81))
        .contains(
            "exceeds its payment",
            "reuses a refund id",
            "is for a payment that settled",
            "reuses an external reference",
            "reuses a serial",
            "exceeds its allowance",
            "balance of wallet " + PAYEE)
        .doesNotContain("balance of wallet " + PAYER, "escrow of wallet");
  }

  @Test
  void readState_allowanceReleasedBeforeTheCheckpoint_takesNoPaymentAndNoSecondIssue()
      throws IOException {
    addEvent(EventType.ESCROW_RELEASE, 70, allowance.id().toString());
    assertThat(continueAudit(120, 0, 30)).isEmpty();

    addPayment(signPayment(1, 1), 1);
    feed.add(
        new LedgerEvent(
            0, 5, 0, EventType.ALLOWANCE, PAYER, 100, null, "again", null, allowance, null));

    assertThat(continueAudit(20, 100, 31)).contains("has no allowance", "reuses the serials");
  }

  @Test
  void findHeader_anyFlippedByte_isDetected() throws IOException {
    continueAudit(50, 70, 30);
    Path file = directory.resolve("offpay-audit.state");
    byte[] content = Files.readAllBytes(file);

    for (int offset = 0; offset < content.length; offset++) {
      byte[] damaged = content.clone();
      damaged[offset] ^= 1;
      Files.write(file, damaged);
      assertThatThrownBy(new Checkpoint(directory)::findHeader).hasMessageContaining("checksum");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compareBlocks_verifiedEventIsReplaced_isViolation(boolean isReplaced) throws IOException {
    EventBlocks blocks = new EventBlocks();
    feed.forEach(blocks::addEvent);
    if (isReplaced) {
      feed.remove(2);
      addPayment(signPayment(0, 30), 30);
    }

    try (FeedReader reader =
        new FeedReader(
            (cursor, until) -> {
              int position = (int) cursor.getPosition(0);
              return new EventPage(
                  List.of(feed.get(position)),
                  new Cursor(List.of(position + 1L)),
                  position + 1 < until.getPosition(0),
                  cursor);
            })) {
      assertThat(reader.compareBlocks(blocks.finishBlocks(), Cursor.parse("3"), violations))
          .isEqualTo(3);
    }

    assertThat(violations.getCount()).isEqualTo(isReplaced ? 1 : 0);
  }

  @Test
  void compareReplicas_differentOrMissingDigest_isViolation() {
    FullAudit.compareReplicas(
        List.of(
            new ReplicaDigest(0, 0, "a", null),
            new ReplicaDigest(0, 1, "b", null),
            new ReplicaDigest(1, 0, null, "down"),
            new ReplicaDigest(2, 0, null, "down"),
            new ReplicaDigest(1, 1, "c", null)),
        violations);
    assertThat(violations.getDescriptions())
        .containsExactly(
            "the replica of shard 0 on node 1 differs from the one on node 0",
            "the replicas of shards [1, 2] on node 0 could not be compared: down");
  }

  private String auditRows(long payerBalance, long escrow, long payeeBalance) throws IOException {
    return auditRows(
        new FeedReplay(BANK, Cursor.parse("0"), openingBalances, payments, violations),
        payerBalance,
        escrow,
        payeeBalance);
  }

  private String auditRows(FeedReplay replay, long payerBalance, long escrow, long payeeBalance)
      throws IOException {
    return auditRows(replay, feed, payerBalance, escrow, payeeBalance);
  }

  private String auditRows(
      FeedReplay replay,
      List<LedgerEvent> events,
      long payerBalance,
      long escrow,
      long payeeBalance)
      throws IOException {
    replay.addClosingRow(new SnapshotRow(PAYER, "payer", payerBalance, escrow));
    replay.addClosingRow(new SnapshotRow(PAYEE, "payee", payeeBalance, 0));
    replay.applyEvents(events);
    Cursor end = new Cursor(List.of(feed.get(feed.size() - 1).position() + 1));
    replay.compareWithSnapshot(
        new Snapshot(1, true, 2, payerBalance + payeeBalance, escrow, 0, 150, 0, end, List.of()));
    return String.join("\n", violations.getDescriptions());
  }

  /** Audits the events after the checkpoint, and replaces it. */
  private String continueAudit(long payerBalance, long escrow, long payeeBalance)
      throws IOException {
    Checkpoint checkpoint = new Checkpoint(directory);
    Cursor start = Cursor.parse("0");
    try (PaymentLog log = new PaymentLog(directory)) {
      WalletDifferences balances = new WalletDifferences();
      FeedReplay replay = new FeedReplay(BANK, start, balances, log, violations);
      Cursor cursor = checkpoint.findHeader().map(Checkpoint.Header::cursor).orElse(start);
      if (!cursor.equals(start)) {
        checkpoint.readState(balances, input -> replay.readState(input, cursor));
      }
      String found =
          auditRows(
              replay,
              feed.subList((int) cursor.getPosition(0), feed.size()),
              payerBalance,
              escrow,
              payeeBalance);
      WalletDifferences closing = new WalletDifferences();
      closing.addAmount(PAYER, payerBalance);
      closing.addAmount(PAYEE, payeeBalance);
      checkpoint.writeState(
          new Checkpoint.Header(
              "bank", replay.getNextCursor(), AuditReport.BalanceOrigin.EMPTY_LEDGER, start),
          closing,
          replay::writeState);
      return found;
    }
  }

  private void addTransfer(
      EventType type,
      WalletId sender,
      WalletId recipient,
      long amount,
      String paymentId,
      RefundDetails details) {
    feed.add(
        new LedgerEvent(
            0, feed.size(), 0, type, sender, amount, recipient, paymentId, null, null, details));
  }

  private void addInstructedEvent(
      EventType type, long amount, String reference, String chargebackReference) {
    feed.add(
        new LedgerEvent(
            0,
            feed.size(),
            0,
            type,
            PAYEE,
            amount,
            PAYER,
            reference,
            null,
            null,
            null,
            new BankInstruction("clerk", null, null, chargebackReference, null),
            null,
            null,
            null,
            null,
            null));
  }

  private RefundDetails createDetails(long serial) {
    return new RefundDetails(
        new RefundId(new byte[16]),
        DeviceId.of(WalletKey.of(key)),
        serial,
        RequestId.generate(random),
        1);
  }

  private static String computeId(SignedPayment signed) {
    return signed.payment().computeId().toString();
  }

  private void addEvent(EventType type, long amount, String reference) {
    feed.add(
        new LedgerEvent(0, feed.size(), 0, type, PAYER, amount, null, reference, null, null, null));
  }

  private void addPayment(SignedPayment signed, long amount) {
    feed.add(
        new LedgerEvent(
            0,
            feed.size(),
            0,
            EventType.PAYMENT,
            PAYER,
            amount,
            PAYEE,
            computeId(signed),
            signed,
            null,
            null));
  }

  private SignedPayment signPayment(long serial, long amount) {
    return new Payment(
            PAYER,
            allowance.id(),
            serial,
            allowance.payerKey(),
            new PayeeAddress(PAYEE, 1, 0, 0),
            amount,
            1,
            RequestId.generate(random),
            Nonce.generate(random))
        .sign(BANK, key);
  }
}
