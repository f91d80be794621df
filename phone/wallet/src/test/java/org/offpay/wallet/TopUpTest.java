package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.wallet.OnlineWallet.PacketCarrier;
import org.offpay.wallet.SyncResult.ResumedWrite;
import org.offpay.wallet.store.MemoryWalletStore;

/** A load inside a synchronization. */
class TopUpTest {
  private final TestBank bank = new TestBank();
  private final TestPhone buyer =
      TestPhone.createWithCounter(bank, "Buyer", new MemoryWalletStore());
  private final TestPhone seller = new TestPhone(bank, "Seller");

  @BeforeEach
  void spendMoney() throws IOException {
    buyer.loadAmount(1_000);
    buyer.payAmount(seller, 100);
    bank.takeHttpCalls();
  }

  @AfterEach
  void stopBank() {
    bank.close();
  }

  @Test
  void synchronize_topUp_settlesLoadsAndReadsTheBalanceInOneRequest() throws IOException {
    SyncResult result = topUp(buyer, 100);

    assertThat(bank.takeHttpCalls()).containsExactly("POST sync");
    assertThat(result.resumedWrite()).isEqualTo(ResumedWrite.COMPLETED);
    assertThat(result.decidedPayments())
        .extracting(PaymentRecord::state)
        .containsExactly(PaymentState.SETTLED);
    assertThat(result.balance().escrow()).isEqualTo(1_900);
    assertLoaded(1_000, 1_100);
  }

  @Test
  void synchronize_answerIsLost_loadsOnceAndLeavesNoRepetition() throws IOException {
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> topUp(buyer, 100)).isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);

    assertThat(topUp(buyer, 100).resumedWrite()).isEqualTo(ResumedWrite.COMPLETED);
    assertLoaded(1_000, 1_100);

    buyer.loadAmount(100);
    assertLoaded(1_100, 1_200);
  }

  @Test
  void synchronize_walletIsFrozen_reportsTheRefusalAndKeepsTheRemainder() throws IOException {
    bank.frozenWallets.add(buyer.wallet.getId());

    assertThat(topUp(buyer, 100).resumedWrite()).isEqualTo(ResumedWrite.REFUSED);

    assertLoaded(900, 1_000);
    assertThat(buyer.online.synchronize().resumedWrite()).isEqualTo(ResumedWrite.NONE);
  }

  @Test
  void synchronize_bankHasNewKeys_loadsInASeparateCall() throws IOException {
    bank.rotateKeys();

    assertThat(topUp(buyer, 100).resumedWrite()).isEqualTo(ResumedWrite.COMPLETED);

    assertThat(bank.takeHttpCalls()).contains("POST allowances");
    assertLoaded(1_000, 1_100);
  }

  @Test
  void synchronize_storeHasForgottenItsSequence_getsANewAllowance() throws IOException {
    topUp(seller, 500);
    seller.device.updateStore(Schema.REQUEST_SEQUENCE::delete);
    bank.advanceTime(60_000);

    assertThat(topUp(seller, 500).resumedWrite()).isEqualTo(ResumedWrite.COMPLETED);

    assertThat(seller.wallet.getSummary().computeSpendableAmount()).isEqualTo(1_000);
  }

  @Test
  void synchronize_bankHasALaterSequence_loadsInTheNextSynchronization() throws IOException {
    seller.device.updateStore(rows -> Schema.REQUEST_SEQUENCE.put(rows, 1L << 50));
    seller.loadAmount(500);
    seller.device.updateStore(Schema.REQUEST_SEQUENCE::delete);

    assertThat(topUp(seller, 100).resumedWrite()).isEqualTo(ResumedWrite.REFUSED);
    assertThat(topUp(seller, 100).resumedWrite()).isEqualTo(ResumedWrite.COMPLETED);

    assertThat(seller.wallet.getSummary().computeSpendableAmount()).isEqualTo(600);
  }

  private static SyncResult topUp(TestPhone phone, long amount) throws IOException {
    return phone.online.synchronize(PacketCarrier.NONE, AllowanceRequest.of(amount));
  }

  private void assertLoaded(long expectedSpendable, long expectedDebit) {
    assertThat(buyer.wallet.getSummary().computeMaxPaymentAmount())
        .isEqualTo(Math.min(expectedSpendable, TestBank.MAX_PAYMENT_AMOUNT));
    assertThat(buyer.wallet.getSummary().computeSpendableAmount()).isEqualTo(expectedSpendable);
    assertThat(bank.getBalanceChange(buyer.wallet.getId())).isEqualTo(-expectedDebit);
  }
}
