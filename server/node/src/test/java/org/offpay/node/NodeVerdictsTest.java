package org.offpay.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.node.TestNodes.TIMEOUT_MILLIS;
import static org.offpay.node.TestNodes.waitUntil;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.crypto.NativeCryptoProvider;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledgerclient.shard.PaymentSource;
import org.offpay.ledgerclient.shard.SignedDecisions;
import org.offpay.ledgerclient.shard.VerdictRequest;
import org.offpay.node.warmup.SigningPayer;
import org.offpay.node.warmup.SigningPayer.HintedPayment;
import org.offpay.node.warmup.SyntheticPayer;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;

/** Unverified payments on real nodes that have the bank's keys. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class NodeVerdictsTest {
  private static final String VERIFICATIONS = "offpay_node_signatures_total";
  private static final String SIGNATURES = "offpay_node_verdicts_signed_total";

  private final SigningKey payerKey =
      NativeCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new Random(1)));
  private TestNodes nodes;
  private OnlineKeys keys;

  @BeforeAll
  void startNodes(@TempDir Path directory) throws IOException {
    nodes = new TestNodes(directory, 3, 1);
    KeyRing ring =
        KeyFiles.initializeBank(
            directory.resolve("offline"),
            Map.of(
                "node-0", nodes.getDirectory(0),
                "node-1", nodes.getDirectory(1),
                "node-2", nodes.getDirectory(2)),
            0);
    keys =
        new OnlineKeys(
            NativeCryptoProvider.INSTANCE, ring, KeyFiles.readWrappingKey(nodes.getDirectory(0)));
    nodes.launchNodes(0, 1, 2);
    nodes.foundShard(0);
    nodes.waitUntilReady(0, 1, 2);
  }

  @AfterAll
  void stopNodes() throws IOException {
    nodes.close();
  }

  @Test
  void requestVerdicts_concurrentAndLaterCopies_verifiesAndSignsEachPaymentOnce() {
    List<HintedPayment> payments = signPayments(createPayer(), 100);
    List<HintedPayment> copies =
        Stream.of(payments, payments, payments).flatMap(List::stream).toList();
    double verificationCount = sumMetric(VERIFICATIONS);
    double signatureCount = sumMetric(SIGNATURES);

    SignedDecisions first = requestVerdicts(copies).join();
    SignedDecisions later = requestVerdicts(copies).join();

    assertSigned(copies, first, Outcome.SETTLED);
    assertThat(later.bytes()).isEqualTo(first.bytes());
    assertThat(sumMetric(VERIFICATIONS)).isEqualTo(verificationCount + 100);
    assertThat(sumMetric(SIGNATURES)).isEqualTo(signatureCount + 100);
  }

  @Test
  void requestVerdicts_twinsOfAPayment_refusesTheForgedAndRepeatsTheReceiptForTheResigned() {
    SigningPayer payer = createPayer();
    HintedPayment original = payer.signPayment(0, 1, true);
    HintedPayment resigned = payer.signPayment(0, 1, true);
    HintedPayment forged = forgePayment(original, PaymentLayout.SIGNED_LENGTH - 1);
    assertThat(resigned.signedPayment()).isNotEqualTo(original.signedPayment());

    SignedDecisions before = requestVerdicts(List.of(forged, original, forged)).join();
    SignedDecisions after = requestVerdicts(List.of(forged, resigned, forged)).join();

    assertThat(before.getDecision(0)).isEqualTo(SignedDecisions.INVALID_SIGNATURE);
    assertThat(before.getDecision(2)).isEqualTo(SignedDecisions.INVALID_SIGNATURE);
    assertThat(Decision.unpack(before.getDecision(1)).outcome()).isEqualTo(Outcome.SETTLED);
    assertThat(after.bytes()).isEqualTo(before.bytes());
  }

  @Test
  void requestVerdicts_doubleSpend_signsItsRejection() {
    SigningPayer payer = createPayer();
    requestVerdicts(List.of(payer.signPayment(0, 1, false))).join();
    List<HintedPayment> conflict = List.of(payer.signPayment(0, 2, false));

    assertSigned(conflict, requestVerdicts(conflict).join(), Outcome.SERIAL_CONFLICT);
  }

  @Test
  void requestVerdicts_paymentsOfAnOldGatewayAfterRestart_needNoVerification() {
    SigningPayer payer = createPayer();
    List<HintedPayment> payments = signPayments(payer, 50);
    long[] decisions =
        nodes
            .gateway
            .getShardClient()
            .submitPayments(
                0,
                payer.createRequest(payments, 1).payments(),
                PaymentSource.UPLOAD,
                TIMEOUT_MILLIS)
            .join();
    restartNodes();
    long paymentCount = nodes.callShard(0, new ReadShard()).paymentCount();
    waitUntil(() -> sumMetric("offpay_node_decision_table_entries") == 3 * paymentCount);

    SignedDecisions answers = requestVerdicts(payments).join();

    assertSigned(payments, answers, Outcome.SETTLED);
    assertThat(IntStream.range(0, 50).mapToLong(answers::getDecision).toArray())
        .isEqualTo(decisions);
    assertThat(sumMetric(VERIFICATIONS)).isZero();
  }

  @Test
  void requestVerdicts_anotherBank_fails() {
    BankId otherBank = new BankId(new byte[BankId.LENGTH]);
    SigningPayer payer =
        new SigningPayer(createPayer().payer(), otherBank, payerKey, payerKey.getPublicKey());

    assertThatThrownBy(() -> requestVerdicts(otherBank, signPayments(payer, 1)).join())
        .hasMessageContaining("expected " + keys.getBankId());
  }

  @Test
  void requestVerdicts_untilTheWrappingKeyArrives_verifiesAndDecidesWithoutSigning()
      throws IOException {
    List<HintedPayment> payments = signPayments(createPayer(), 1);
    List<HintedPayment> forged = List.of(forgePayment(payments.get(0), PaymentLayout.BODY_LENGTH));
    List<Path> files =
        IntStream.range(0, 3)
            .mapToObj(id -> KeyFiles.getWrappingKeyFile(nodes.getDirectory(id)))
            .toList();
    for (Path file : files) {
      Files.move(file, file.resolveSibling("absent"));
    }
    restartNodes();

    SignedDecisions unsigned = requestVerdicts(payments).join();
    long forgedDecision = requestVerdicts(forged).join().getDecision(0);
    for (Path file : files) {
      Files.move(file.resolveSibling("absent"), file);
    }
    waitUntil(() -> sumMetric("offpay_node_key_ring_version") == 0);
    SignedDecisions signed = requestVerdicts(payments).join();

    assertThat(forgedDecision).isEqualTo(SignedDecisions.INVALID_SIGNATURE);
    assertThat(unsigned.getSignerId(0)).isEqualTo(SignedDecisions.UNSIGNED);
    assertThat(signed.getDecision(0)).isEqualTo(unsigned.getDecision(0));
    assertSigned(payments, signed, Outcome.SETTLED);
  }

  private void restartNodes() {
    nodes.stopNodes(0, 1, 2);
    nodes.startNodes(0, 1, 2);
  }

  private SigningPayer createPayer() {
    SyntheticPayer payer = new SyntheticPayer(nodes.registerWallet(0));
    nodes.callShard(0, payer.createDeposit());
    nodes.callShard(
        0,
        payer.createAllowanceRequest(payerKey.getPublicKey(), 100, Limits.MAX_DURATION_MILLIS, 0));
    return new SigningPayer(payer, keys.getBankId(), payerKey, payerKey.getPublicKey());
  }

  private static List<HintedPayment> signPayments(SigningPayer payer, int count) {
    return IntStream.range(0, count)
        .mapToObj(serial -> payer.signPayment(serial, 1, true))
        .toList();
  }

  private static HintedPayment forgePayment(HintedPayment payment, int changedOffset) {
    byte[] bytes = payment.signedPayment().clone();
    bytes[changedOffset] ^= 1;
    return new HintedPayment(bytes, payment.hint());
  }

  private CompletableFuture<SignedDecisions> requestVerdicts(List<HintedPayment> payments) {
    return requestVerdicts(keys.getBankId(), payments);
  }

  private CompletableFuture<SignedDecisions> requestVerdicts(
      BankId bankId, List<HintedPayment> payments) {
    byte[] records = new byte[payments.size() * VerdictRequest.RECORD_LENGTH];
    ByteBuffer buffer = ByteBuffer.wrap(records);
    payments.forEach(
        payment ->
            VerdictRequest.encodePayment(buffer, payment.signedPayment(), 1, payment.hint()));
    return nodes
        .gateway
        .getShardClient()
        .requestVerdicts(0, bankId, records, PaymentSource.REPLAY, TIMEOUT_MILLIS);
  }

  /** Requires the bytes that a gateway signs for the same decision. */
  private void assertSigned(
      List<HintedPayment> payments, SignedDecisions answers, Outcome expected) {
    for (int index = 0; index < payments.size(); index++) {
      PaymentId paymentId = PaymentId.compute(payments.get(index).signedPayment(), 0);
      long decidedAtMillis = Decision.unpack(answers.getDecision(index)).decidedAtMillis();
      assertThat(answers.getVerdict(index, paymentId))
          .isEqualTo(keys.getSigner().signVerdict(paymentId, expected, decidedAtMillis));
    }
  }

  private double sumMetric(String name) {
    return IntStream.range(0, 3)
        .mapToObj(nodeId -> nodes.fetchMonitoringPage(nodeId, "/metrics"))
        .flatMap(String::lines)
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }
}
