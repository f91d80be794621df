package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.BankInfo;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletCalls;
import org.offpay.cluster.config.Topology;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PacketHeader;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.PacketSealer;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.relay.Contact;
import org.offpay.relay.Relay;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.link.Fragmenter;
import org.offpay.relay.store.RelayStore;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.store.MemoryWalletStore;

/** The wallet and relay libraries against a new cluster. */
class TicketsAndDenyListTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @Test
  void sale_newCluster_usesTicketAndHpkeCopyGetsSameReceipt() throws IOException {
    Wallet payer = createPayer(cluster.createFundedWallet(0, 1_000));
    PaymentRecord sale = makeSale(payer, createPayee());
    byte[] hpkeCopy =
        new PacketSealer(
                PortableCryptoProvider.INSTANCE, cluster.gateways.bankId(), getSealingKey(payer))
            .sealPayment(
                sale.signedPayment(),
                sale.uploadDeadlineMillis(),
                SecretBytes.generate(new SecureRandom()));

    assertThat(PacketHeader.tryParse(sale.packet()).hasTicket()).isTrue();
    assertThat(uploadPacket(0, sale.packet()))
        .matches(Verdict::isReceipt)
        .isEqualTo(uploadPacket(1, hpkeCopy));
  }

  @Test
  void synchronize_keysRevoked_getsNewTicketsWhileCarriedPacketStillSettles() throws IOException {
    Wallet payer = createPayer(cluster.createFundedWallet(1, 1_000));
    PaymentRecord carried = makeSale(payer, createPayee());

    for (String kind : List.of("signing", "sealing")) {
      cluster.runOffpay("keys rotate", kind).requireSuccess();
      cluster.runOffpay("keys revoke", kind, 1).requireSuccess();
    }
    synchronizeWallet(payer);
    PaymentRecord later = makeSale(payer, createPayee());

    assertThat(PacketHeader.tryParse(later.packet()).sealingKeyId())
        .isEqualTo(PacketHeader.TICKET_FLAG | 2);
    assertThat(List.of(uploadPacket(0, carried.packet()), uploadPacket(1, later.packet())))
        .allMatch(Verdict::isReceipt);
  }

  @Test
  void policy_turnedOffAndOnOrUpdatedByEarlierClient_walletsFollowOnlyExplicitChanges()
      throws IOException {
    Wallet payer = createPayer(cluster.createFundedWallet(2, 1_000));
    Wallet payee = createPayee();

    for (boolean isEnabled : List.of(false, true)) {
      cluster
          .runOffpay("bank policy", isEnabled ? "--sealing-tickets" : "--no-sealing-tickets")
          .requireSuccess();
      cluster.changePolicy(policy -> policy.withSealingTickets(null));
      waitForPolicy(isEnabled);
      synchronizeWallet(payer);

      assertThat(PacketHeader.tryParse(makeSale(payer, payee).packet()).hasTicket())
          .isEqualTo(isEnabled);
    }
  }

  @Test
  void denyList_doubleSpenderReportedByRelay_offlinePayeeDeclinesButBankStillSettles()
      throws IOException {
    SamplePayer clone = cluster.test.createPayer(1);
    cluster.callBank(
        BankCalls.depositFunds(TransactionRequest.of(clone.wallet().id(), 1_000, "second")));
    Wallet payer = createPayer(clone.wallet());
    Wallet carrier = createPayee();
    Wallet gate = createPayee();
    SampleWallet payee = cluster.test.createWallet(0);
    cluster.settlePayment(clone, 0, payee, 1);
    cluster.uploadPayment(clone, 0, payee, 2, Outcome.SERIAL_CONFLICT);
    waitForStatus(payer, carrier, AcceptanceStatus.ALLOWANCE_DENIED);

    gate.addDenyList(relayDenyList(carrier));

    assertThat(offerPayment(payer, gate).getStatus()).isEqualTo(AcceptanceStatus.ALLOWANCE_DENIED);
    assertThat(uploadPacket(0, payer.listPayments(Long.MAX_VALUE, 1).get(0).packet()).isReceipt())
        .isTrue();
    makeSale(createPayer(cluster.createFundedWallet(1, 1_000)), gate);
  }

  @Test
  void denyList_frozenActivatedThenKeyReplaced_followsEachChange() throws IOException {
    SampleWallet account = cluster.createFundedWallet(2, 1_000);
    Wallet payer = createPayer(account);
    Wallet payee = createPayee();

    cluster.callBank(
        BankCalls.changeStatus(account.id(), new StatusChange(AccountStatus.FROZEN, "lost")));
    waitForStatus(payer, payee, AcceptanceStatus.ALLOWANCE_DENIED);

    cluster.callBank(
        BankCalls.changeStatus(account.id(), new StatusChange(AccountStatus.ACTIVE, "found")));
    waitForStatus(payer, payee, AcceptanceStatus.ACCEPTED);

    cluster.callBank(BankCalls.replaceKey(account.id(), new KeyReplacement(0, null)));
    waitForStatus(payer, payee, AcceptanceStatus.ALLOWANCE_DENIED);
  }

  private static void waitForPolicy(boolean hasTickets) {
    for (Topology.Gateway gateway : cluster.gateways.gateways()) {
      try (ApiClient client = cluster.gateways.selectGateway(gateway.id()).createPublicClient()) {
        TestCluster.waitUntilAsserted(
            () ->
                assertThat(client.execute(PublicCalls.getKeys()).sealingTickets())
                    .isEqualTo(hasTickets));
      }
    }
  }

  /** A gateway reuses its list for a second. */
  private static void waitForStatus(Wallet payer, Wallet payee, AcceptanceStatus expected) {
    TestCluster.waitUntilAsserted(
        () -> {
          synchronizeWallet(payee);
          assertThat(offerPayment(payer, payee).getStatus()).isEqualTo(expected);
        });
  }

  /** Returns the list that another relay holds after a contact with the relay of {@code source}. */
  private static DenyList relayDenyList(Wallet source) throws IOException {
    Relay sender =
        new Relay(RelayStore.VOLATILE, source.getBankKeys(), RelayOptions.createDefault());
    Relay receiver =
        new Relay(RelayStore.VOLATILE, source.getBankKeys(), RelayOptions.createDefault());
    sender.addDenyList(source.findDenyList().orElseThrow());
    try (Contact first = sender.initiateContact("gate", Fragmenter.MAX_MTU);
        Contact second = receiver.acceptContact("carrier", Fragmenter.MAX_MTU)) {
      while (!first.isFinished() || !second.isFinished()) {
        byte[] frame = first.pollFrame();
        if (frame == null) {
          first.acceptFrame(second.pollFrame());
        } else {
          second.acceptFrame(frame);
        }
      }
    }
    return receiver.findDenyList().orElseThrow();
  }

  private static Wallet createPayer(SampleWallet account) throws IOException {
    Wallet wallet = installWallet(account);
    new OnlineWallet(wallet, cluster.publicApi).loadAllowance(AllowanceRequest.of(1_000));
    return wallet;
  }

  private static Wallet createPayee() throws IOException {
    return installWallet(cluster.test.createWallet(0));
  }

  private static Wallet installWallet(SampleWallet account) throws IOException {
    Device device =
        new Device(
            new MemoryWalletStore(),
            account.key(),
            PortableCryptoProvider.INSTANCE,
            Clock.systemUTC(),
            new SecureRandom());
    BankInfo bank = cluster.publicApi.execute(PublicCalls.getKeys());
    return Wallet.create(
        device,
        bank.verifyKeys(device.crypto(), cluster.gateways.bankId()),
        bank.currency(),
        cluster.callWallet(account, WalletCalls::getPayeeCertificate).certificate());
  }

  private static void synchronizeWallet(Wallet wallet) throws IOException {
    new OnlineWallet(wallet, cluster.publicApi).synchronize();
  }

  private static Acceptance offerPayment(Wallet payer, Wallet payee) {
    return payee.acceptPayment(payer.payRequest(payee.requestPayment(1)));
  }

  private static PaymentRecord makeSale(Wallet payer, Wallet payee) {
    Acceptance acceptance = offerPayment(payer, payee);
    assertThat(acceptance.getStatus()).isEqualTo(AcceptanceStatus.ACCEPTED);
    return payee.findPayment(acceptance.payment().computeId()).orElseThrow();
  }

  private static KeyCertificate getSealingKey(Wallet wallet) {
    return wallet.getBankKeys().findCurrentKey(KeyPurpose.SEALING, Long.MAX_VALUE).orElseThrow();
  }

  private static Verdict uploadPacket(int gatewayId, byte[] packet) throws IOException {
    return cluster.test.getBank().uploadUntilDecided(gatewayId, List.of(packet)).get(0);
  }
}
