package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.api.wallet.Consistency;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;

/** Which calls a synchronization makes. The other tests of the wallet check what it learns. */
class WalletSyncTest {
  private final TestBank bank = new TestBank();
  private final TestPhone buyer = new TestPhone(bank, "Buyer");
  private final TestPhone seller = new TestPhone(bank, "Seller");

  @BeforeEach
  void loadMoney() throws IOException {
    buyer.loadAmount(1_000);
    seller.online.synchronize();
    assertThat(bank.takeHttpCalls()).containsExactly("POST sync", "POST allowances", "POST sync");
  }

  @AfterEach
  void stopBank() {
    bank.close();
  }

  @Test
  void synchronize_buyerWithOnlyOwnPayments_usesDatagramsWithANewTokenEachTime()
      throws IOException {
    for (int round = 0; round < 40; round++) {
      buyer.payAmount(seller, 10);

      assertThat(buyer.online.synchronize().decidedPayments())
          .extracting(PaymentRecord::state)
          .containsExactly(PaymentState.SETTLED);
    }

    assertThat(bank.takeHttpCalls()).isEmpty();
    assertThat(new HashSet<>(bank.sync.datagramTokens)).hasSize(40);
  }

  @Test
  void synchronize_seller_readsTheStatementInOneRequest() throws IOException {
    for (int sale = 0; sale < 40; sale++) {
      buyer.payAmount(seller, 10);
    }

    seller.online.synchronize();

    assertThat(bank.takeHttpCalls()).containsExactly("POST sync");
    assertThat(seller.wallet.listPayments(Long.MAX_VALUE, 100))
        .hasSize(40)
        .allMatch(PaymentRecord::onStatement);
  }

  @Test
  void synchronize_buyerWasRefunded_readsTheStatementOnce() throws IOException {
    buyer.payAmount(seller, 100);
    seller.online.synchronize();
    seller.online.refundPayment(seller.getLatestPayment().computeId(), 40);
    bank.takeHttpCalls();

    buyer.online.synchronize();
    buyer.online.synchronize();

    assertThat(buyer.getLatestPayment().refundedAmount()).isEqualTo(40);
    assertThat(bank.takeHttpCalls()).containsExactly("POST sync");
  }

  @Test
  void synchronize_declinedPaymentSettlesLater_findsItOnTheStatement() throws IOException {
    PaymentRequest request = seller.wallet.requestPayment(100);
    PaymentReply reply = buyer.wallet.payRequest(request);
    byte[] packet = buyer.getLatestPayment().packet();
    seller.wallet.cancelRequest(request.terms().requestId());
    buyer.wallet.confirmPayment(seller.wallet.acceptPayment(reply).acknowledgement());
    buyer.online.synchronize();

    bank.decidePacket(packet);
    buyer.online.synchronize();

    assertThat(buyer.getLatestPayment().state()).isEqualTo(PaymentState.SETTLED);
  }

  @Test
  void synchronize_allowanceReleased_putsItsPaymentsOnTheStatement() throws IOException {
    buyer.payAmount(seller, 100);
    buyer.online.synchronize();
    assertThat(buyer.getLatestPayment().onStatement()).isFalse();

    bank.advanceTime(9 * TestBank.DAY_MILLIS);
    buyer.online.synchronize();
    assertThat(buyer.getLatestPayment().onStatement()).isTrue();

    bank.takeHttpCalls();
    buyer.online.synchronize();
    assertThat(bank.takeHttpCalls()).isEmpty();
  }

  @Test
  void synchronize_verdictUnderANewKey_fetchesTheKeysFirst() throws IOException {
    buyer.payAmount(seller, 100);
    bank.rotateKeys();

    buyer.online.synchronize();

    assertThat(bank.sync.datagramTokens).hasSize(1);
    assertThat(buyer.getLatestPayment().verdict().signingKeyId()).isEqualTo(bank.signer.keyId());
    assertThat(buyer.wallet.getCertificate().signingKeyId()).isEqualTo(bank.signer.keyId());
  }

  @Test
  void synchronize_sealingKeyRevoked_sendsNoDatagramUnderIt() throws IOException {
    bank.revokeKey(KeyPurpose.SEALING);
    bank.rotateKeys();
    buyer.wallet.addKeys(List.of(), bank.keys.getRevocations());

    buyer.online.synchronize();

    assertThat(bank.sync.datagramTokens).isEmpty();
  }

  @Test
  void synchronize_thirtyDaysWithoutHttps_usesHttps() throws IOException {
    TestPhone carrier = new TestPhone(bank, "Carrier");
    carrier.online.synchronize();
    bank.advanceTime(29 * TestBank.DAY_MILLIS);
    bank.takeHttpCalls();
    carrier.online.synchronize();
    assertThat(bank.takeHttpCalls()).isEmpty();

    bank.advanceTime(2 * TestBank.DAY_MILLIS);
    carrier.online.synchronize();

    assertThat(bank.takeHttpCalls()).containsExactly("POST sync");
  }

  @Test
  void synchronize_datagramsAreDropped_usesOneRequestAndThenNoDatagrams() throws IOException {
    bank.dropsDatagrams = true;
    buyer.payAmount(seller, 100);

    buyer.online.synchronize();
    assertThat(buyer.getLatestPayment().state()).isEqualTo(PaymentState.SETTLED);
    assertThat(bank.takeHttpCalls()).containsExactly("POST sync");

    bank.dropsDatagrams = false;
    buyer.online.getBalance(Consistency.STRONG);
    assertThat(bank.takeHttpCalls()).containsExactly("POST sync");
    assertThat(new HashSet<>(bank.sync.datagramTokens)).hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void synchronize_restoredCopyWhoseOwnPaymentExceedsItsCount_stopsSpendingAtOnce()
      throws IOException {
    buyer.payAmount(seller, 10);
    buyer.payAmount(seller, 10);
    bank.decidePacket(buyer.getLatestPayment().packet());
    TestPhone copy = new TestPhone(bank, "Buyer");
    copy.online.synchronize();
    copy.device.updateStore(
        rows ->
            new StoredAccount(copy.device, rows)
                .storeIssuedAllowance(
                    buyer.wallet.getSummary().allowances().get(0).signedAllowance()));
    copy.payAmount(new TestPhone(bank, "Other seller"), 10);
    bank.sync.decisionDelayMillis = 50;

    copy.online.synchronize();

    assertThat(copy.wallet.getSummary().computeSpendableAmount()).isZero();
  }

  @Test
  void synchronize_longDenyListKeepsChanging_fetchesItOnlyNowAndThen() throws IOException {
    int requestCount = 0;
    for (int round = 0; round < 50; round++) {
      bank.advanceTime(1_000);
      bank.deniedIds =
          Stream.generate(() -> AllowanceId.generate(bank.random)).limit(1_000).toList();
      buyer.online.synchronize();
      requestCount += bank.takeHttpCalls().size();
    }

    assertThat(requestCount).isBetween(2, 15);
  }
}
