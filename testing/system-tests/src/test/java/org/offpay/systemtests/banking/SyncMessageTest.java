package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.systemtests.banking.SyncSections.createClaims;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.SyncUpdates;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.client.WalletCalls;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.BankId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.AesGcm;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.sync.DatagramToken;
import org.offpay.protocol.sync.SyncExtensions.Tag;
import org.offpay.protocol.sync.SyncHoldings;
import org.offpay.protocol.sync.SyncLoad;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncRequest;
import org.offpay.protocol.sync.SyncResponse;
import org.offpay.protocol.sync.SyncSection;
import org.offpay.protocol.sync.WalletVersions;
import org.offpay.protocol.upload.UploadResult;
import org.offpay.sdk.OffpayPhone;
import org.offpay.systemtests.support.LossyLink;
import org.offpay.systemtests.support.TestCluster;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.OnlineWallet.PacketCarrier;
import org.offpay.wallet.PaymentRecord;
import org.offpay.wallet.PaymentState;
import org.offpay.wallet.SyncResult;

/** The sync message on both transports, against a real cluster. */
class SyncMessageTest {
  @RegisterExtension
  static final SharedCluster cluster =
      SharedCluster.createWithRoles(ClusterProvisioner::createCluster, 2, List.of(2));

  private static final SyncSections sections = new SyncSections(cluster);
  private static final long DEPOSIT_AMOUNT = 100_000;
  private static final int SILENCE_MILLIS = 1_500;
  private static final SyncHoldings NO_HOLDINGS =
      new SyncHoldings(-1, new WalletVersions(0, 0, 0, -1), 10, "");

  @TempDir static Path directory;

  private final Random random = new SecureRandom();

  @AfterAll
  static void auditLedger() throws IOException {
    cluster.runOffpay("audit --full").requireSuccess();
  }

  @Test
  void synchronize_faultyDatagramsAndJunk_settlesEachPaymentOnce() throws IOException {
    try (LossyLink link = new LossyLink(cluster.gateways.listPublicUris().get(0));
        ApiClient client = new ApiClient(List.of(link.getUri()), cluster.gateways.publicTls());
        DatagramSocket stranger = connectSocket()) {
      OffpayPhone seller = enrolPhone(cluster.publicApi);
      OffpayPhone buyer = enrolPhone(client);
      buyer.getOnlineWallet().loadAllowance(AllowanceRequest.of(1_000));
      link.setFaultProbability(0.1);

      for (int round = 0; round < 5; round++) {
        for (int sale = 0; sale < 20; sale++) {
          seller.acceptPayment(buyer.getWallet().payRequest(seller.getWallet().requestPayment(3)));
        }
        sendJunk(stranger, link.listRequests());
        synchronizeFully(buyer);
        for (byte[] replayed : link.listRequests()) {
          stranger.send(new DatagramPacket(replayed, replayed.length));
        }
      }
      synchronizeFully(seller);

      assertThat(link.getAnswerCount()).isPositive();
      assertThat(link.getLongerAnswerCount()).isZero();
      assertThat(seller.getOnlineWallet().getBalance(Consistency.STRONG).balance())
          .isEqualTo(DEPOSIT_AMOUNT + 300);
      assertThat(buyer.getOnlineWallet().getBalance(Consistency.STRONG).escrow()).isEqualTo(700);
      assertThat(listReceipts(buyer)).hasSize(100).isEqualTo(listReceipts(seller));
    }
  }

  @Test
  void synchronize_udpIsBlocked_settlesOverOneConnection() throws IOException {
    try (LossyLink link = new LossyLink(cluster.gateways.listPublicUris().get(0));
        ApiClient client = new ApiClient(List.of(link.getUri()), cluster.gateways.publicTls())) {
      OffpayPhone seller = enrolPhone(cluster.publicApi);
      OffpayPhone buyer = enrolPhone(client);
      buyer.getOnlineWallet().loadAllowance(AllowanceRequest.of(1_000));
      seller.acceptPayment(buyer.getWallet().payRequest(seller.getWallet().requestPayment(3)));
      link.setFaultProbability(1);

      synchronizeFully(buyer);

      assertThat(link.listRequests()).isNotEmpty();
      assertThat(link.getConnectionCount()).isOne();
      assertThat(buyer.getWallet().getSummary().sent().settled()).isEqualTo(3);
    }
  }

  @Test
  void synchronize_topUp_settlesAndLoadsWithoutAnotherRequest() throws IOException {
    OffpayPhone seller = enrolPhone(cluster.publicApi);
    OffpayPhone buyer = enrolPhone(cluster.publicApi);
    OnlineWallet online = buyer.getOnlineWallet();
    online.synchronize(PacketCarrier.NONE, AllowanceRequest.of(1_000));
    seller.acceptPayment(buyer.getWallet().payRequest(seller.getWallet().requestPayment(1_000)));

    SyncResult result = online.synchronize(PacketCarrier.NONE, AllowanceRequest.of(300));

    // A load in a separate call would leave no balance.
    assertThat(result.balance().balance()).isEqualTo(DEPOSIT_AMOUNT - 1_300);
    assertThat(result.balance().escrow()).isEqualTo(300);
    assertThat(buyer.getWallet().getSummary().sent().settled()).isEqualTo(1_000);
    assertThat(buyer.getWallet().getSummary().computeSpendableAmount()).isEqualTo(300);
    assertThat(
            online
                .synchronize(PacketCarrier.NONE, AllowanceRequest.of(DEPOSIT_AMOUNT))
                .resumedWrite())
        .isEqualTo(SyncResult.ResumedWrite.REFUSED);
    assertThat(online.getBalance(Consistency.STRONG).balance()).isEqualTo(DEPOSIT_AMOUNT - 1_300);
  }

  @Test
  void load_forgedOrRepeatedAsASeparateCall_issuesOneAllowance() throws IOException {
    SampleWallet wallet = cluster.createFundedWallet(1, 1_000);
    WalletCalls calls = cluster.createCalls(wallet.id(), wallet.key());
    SyncLoad genuine = calls.createSyncLoad(AllowanceRequest.of(100), 1);
    byte[] otherBody = calls.createSyncLoad(AllowanceRequest.of(900), 1).body();
    for (byte[] forged :
        List.of(
            new SyncLoad(genuine.authorization(), genuine.hint(), otherBody).encode(),
            cluster
                .createCalls(wallet.id(), SharedCluster.generateKey())
                .createSyncLoad(AllowanceRequest.of(900), 1)
                .encode(),
            new byte[] {1})) {
      assertThat(sections.readUpdates(wallet, -1, "", Tag.LOAD, forged).load()).isNull();
    }

    IssuedAllowance issued =
        sections.readUpdates(wallet, -1, "", Tag.LOAD, genuine.encode()).load();

    assertThat(issued)
        .isEqualTo(cluster.publicApi.execute(calls.issueAllowance(AllowanceRequest.of(100), 1)));
    assertThat(cluster.readBalance(wallet)).isEqualTo(900);
  }

  @Test
  void statement_sellerHasTheVersion_isScannedOnlyAfterAPaymentAndThenAtOnce() throws IOException {
    SampleWallet seller = cluster.test.createWallet(1);
    String cursor = "";
    for (int shard = 0; shard < 3; shard++) {
      SamplePayer payer = cluster.test.createPayer(shard);
      long version = sections.readStatementVersion(seller);
      assertThat(sections.readSales(seller, version, cursor)).isNull();

      // The credit leaves the payer's shard up to a second later.
      cluster.test.settlePayment(payer.createPayment(0, seller, 100));
      StatementPage page = sections.readSales(seller, version, cursor);

      assertThat(page.entries()).extracting(StatementEntry::balanceChange).containsExactly(100L);
      cursor = page.nextCursor().toString();
      String nextCursor = cursor;
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(
                      sections.readSales(seller, sections.readStatementVersion(seller), nextCursor))
                  .isNull());
    }
  }

  @Test
  void statement_allPaymentsOnOneOtherShard_stillFillsThePage() throws IOException {
    SampleWallet seller = cluster.test.createWallet(1);
    SamplePayer payer = cluster.createPayer(0, new AllowanceRequest(1_000, 100, null, null, null));
    cluster.publicApi.execute(
        PublicCalls.uploadPackets(
            IntStream.range(0, 100)
                .mapToObj(index -> payer.createPayment(index, seller, 1).packet())
                .toList()));

    TestCluster.waitUntilAsserted(
        () ->
            assertThat(cluster.callWallet(seller, calls -> calls.getStatement(null, 99)).entries())
                .hasSize(99));
  }

  @Test
  void status_loadsPaymentsAndUnloads_keepTheStatementVersionUntilARefund() throws IOException {
    SamplePayer payer = cluster.test.createPayer(0);
    SampleWallet payee = cluster.test.createWallet(1);
    long initialVersion = sections.readStatementVersion(payer.wallet());
    var sale = payer.createPayment(0, payee, 100);
    cluster.test.settlePayment(sale);
    cluster.test.settlePayment(payer.createPayment(1, payer.wallet(), 500));
    assertThat(sections.readStatementVersion(payer.wallet()))
        .isNotNegative()
        .isEqualTo(initialVersion);
    cluster.test.getBank().createPayer(payer.wallet(), 10, AllowanceRequest.of(510));
    assertThat(sections.readStatementVersion(payer.wallet())).isEqualTo(initialVersion);
    TestCluster.waitUntilAsserted(
        () -> assertThat(sections.readStatementVersion(payee)).isEqualTo(100));

    cluster.refundPayment(payee, SharedCluster.createRefund(sale.body(), 100));

    assertThat(sections.readStatementVersion(payee)).isEqualTo(200);
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(sections.readStatementVersion(payer.wallet()))
                .isEqualTo(initialVersion + 100));
  }

  @Test
  void section_notSignedByTheWalletForThisChannel_revealsNothingButKeepsTheVerdicts()
      throws IOException {
    SamplePayer payer = cluster.test.createPayer(0);
    SampleWallet wallet = payer.wallet();
    byte[] packet = payer.createPayment(0, cluster.test.createWallet(1), 100).packet();
    cluster.test.getBank().uploadUntilDecided(0, List.of(packet));
    SigningKey otherKey = SharedCluster.generateKey();
    List<SyncSection> invalidSections =
        List.of(
            createClaims(wallet.id(), wallet.key()).sign(getBankId(), otherKey, null, NO_HOLDINGS),
            createClaims(wallet.id(), otherKey).sign(getBankId(), otherKey, null, NO_HOLDINGS),
            createClaims(WalletId.of(0, 1L << 40), otherKey)
                .sign(getBankId(), otherKey, null, NO_HOLDINGS),
            createClaims(wallet.id(), wallet.key())
                .sign(getBankId(), wallet.key(), fetchToken(), null),
            createClaims(wallet.id(), wallet.key()).sign(getBankId(), wallet.key(), null, null));

    for (SyncSection section : invalidSections) {
      SyncResponse response =
          sendOverHttps(new SyncRequest(List.of(packet), 0, NO_HOLDINGS, section));

      SyncUpdates updates = SyncUpdates.decode(response.updates());
      assertThat(response.refusal())
          .isEqualTo(new SyncRefusal(SyncRefusal.Reason.UNAUTHENTICATED, 0));
      assertThat(
              Arrays.asList(
                  response.status(),
                  response.balance(),
                  updates.identity(),
                  updates.allowances(),
                  updates.statement()))
          .containsOnlyNulls();
      assertThat(response.results()).singleElement().isInstanceOf(UploadResult.Decided.class);
    }
  }

  @Test
  void datagram_shorterThanItsAnswer_losesTokensThenTheSectionOrIsDropped() throws IOException {
    SampleWallet wallet = cluster.test.createPayer(0).wallet();
    for (int count = 0; count < 5; count++) {
      cluster.test.getBank().createPayer(wallet, 10, AllowanceRequest.of(10));
    }
    DatagramToken token = fetchToken();
    SyncRequest request =
        new SyncRequest(
            List.of(),
            SyncRequest.MAX_TOKEN_COUNT,
            null,
            createClaims(wallet.id(), wallet.key()).sign(getBankId(), wallet.key(), token, null));

    SyncResponse padded = sendInDatagram(token, request, 400);

    assertThat(padded.status().allowances()).hasSize(6);
    assertThat(padded.tokens()).hasSizeBetween(1, SyncRequest.MAX_TOKEN_COUNT - 1);
    assertThat(sendInDatagram(token, request, 0).refusal().reason())
        .isEqualTo(SyncRefusal.Reason.REQUEST_TOO_LARGE);
    assertNoAnswer(encryptRequest(token, new SyncRequest(List.of(new byte[0]), 0, null, null), 0));
    assertNoAnswer(encryptRequest(token, new SyncRequest(List.of(), 0, NO_HOLDINGS, null), 0));
    assertNoAnswer(encryptRequest(token, request, DatagramToken.MAX_DATAGRAM_LENGTH));
  }

  @Test
  void datagram_paddedForAStatus_hasTheDateOfTheDenyList() throws IOException {
    SampleWallet wallet = cluster.test.createPayer(0).wallet();
    DatagramToken token = fetchToken();
    SyncRequest request =
        new SyncRequest(
            List.of(),
            1,
            null,
            createClaims(wallet.id(), wallet.key()).sign(getBankId(), wallet.key(), token, null));
    int length = SyncResponse.computeMaxLength(request, 1);

    TestCluster.waitUntilAsserted(
        () -> {
          SyncResponse response = sendInDatagram(token, request, length);
          assertThat(response.tokens()).hasSize(1);
          assertThat(SyncUpdates.decode(response.updates()).denyListIssuedAtMillis()).isPositive();
        });
  }

  @Test
  void datagram_nodesArePaused_isAnsweredWithoutThem() throws IOException {
    SamplePayer payer = cluster.test.createPayer(0);
    SampleWallet wallet = payer.wallet();
    byte[] packet = payer.createPayment(0, cluster.test.createWallet(1), 100).packet();
    DatagramToken token = fetchToken();
    SyncRequest request =
        new SyncRequest(
            List.of(packet),
            0,
            null,
            createClaims(wallet.id(), wallet.key()).sign(getBankId(), wallet.key(), token, null));
    List<ServerId> nodes = cluster.test.waitForReplicas(0);
    SyncResponse response;
    try {
      for (ServerId node : nodes) {
        cluster.test.getCluster().pauseServer(node);
      }
      response = sendInDatagram(token, request, 0);
    } finally {
      for (ServerId node : nodes) {
        cluster.test.getCluster().resumeServer(node);
      }
    }

    assertThat(response.refusal().reason()).isEqualTo(SyncRefusal.Reason.UNAVAILABLE);
    assertThat(response.results()).singleElement().isInstanceOf(UploadResult.Undecided.class);
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(sendInDatagram(token, request, 0).balance().escrow())
                .isEqualTo(TestCluster.ESCROW_AMOUNT - 100));
    cluster.test.assertLedgerConsistent();
  }

  @Test
  void token_sealingKeyRotatedThenRevoked_getsNoSuccessorThenNoAnswer() throws IOException {
    OffpayPhone phone = enrolPhone(cluster.publicApi);
    phone.getOnlineWallet().loadAllowance(AllowanceRequest.of(1_000));
    DatagramToken token = fetchToken();
    SyncRequest request = new SyncRequest(List.of(), 1, null, null);
    assertThat(sendInDatagram(token, request, 200).tokens()).hasSize(1);

    cluster.runOffpay("keys rotate sealing").requireSuccess();
    TestCluster.waitUntilAsserted(
        () -> assertThat(sendInDatagram(token, request, 200).tokens()).isEmpty());
    cluster.runOffpay("keys revoke sealing", token.getKeyId()).requireSuccess();

    assertNoAnswer(encryptRequest(token, request, 200));
    assertThat(phone.getOnlineWallet().getBalance(Consistency.STRONG).escrow()).isEqualTo(1_000);
  }

  /** Sends random bytes, and damaged copies of {@code genuine} datagrams. */
  private void sendJunk(DatagramSocket socket, List<byte[]> genuine) throws IOException {
    for (int count = 0; count < 2_000; count++) {
      byte[] junk = new byte[random.nextInt(1_400)];
      random.nextBytes(junk);
      if (count % 2 == 0 && !genuine.isEmpty()) {
        junk = genuine.get(random.nextInt(genuine.size())).clone();
        junk[random.nextInt(junk.length)] ^= 1;
      }
      socket.send(new DatagramPacket(junk, junk.length));
    }
  }

  private byte[] encryptRequest(DatagramToken token, SyncRequest request, int minLength) {
    return token.encryptRequest(AesGcm.createCipher(), random, request.encodePadded(minLength));
  }

  /** Repeats the datagram until it gets an answer. */
  private SyncResponse sendInDatagram(DatagramToken token, SyncRequest request, int minLength) {
    byte[] datagram = encryptRequest(token, request, minLength);
    List<byte[]> answers = new ArrayList<>();
    TestCluster.waitUntilAsserted(() -> answers.add(exchangeDatagram(datagram)));
    assertThat(answers.get(0).length).isLessThanOrEqualTo(datagram.length);
    return SyncResponse.decode(
        request, token.decryptResponse(AesGcm.createCipher(), datagram, answers.get(0)));
  }

  private static void assertNoAnswer(byte[] datagram) {
    assertThatThrownBy(() -> exchangeDatagram(datagram)).isInstanceOf(SocketTimeoutException.class);
  }

  private static byte[] exchangeDatagram(byte[] datagram) throws IOException {
    try (DatagramSocket socket = connectSocket()) {
      socket.send(new DatagramPacket(datagram, datagram.length));
      DatagramPacket answer = new DatagramPacket(new byte[65_536], 65_536);
      socket.receive(answer);
      return Arrays.copyOf(answer.getData(), answer.getLength());
    }
  }

  private static DatagramSocket connectSocket() throws IOException {
    DatagramSocket socket = new DatagramSocket();
    socket.setSoTimeout(SILENCE_MILLIS);
    socket.connect(
        InetAddress.getLoopbackAddress(), cluster.gateways.listPublicUris().get(0).getPort());
    return socket;
  }

  private static DatagramToken fetchToken() throws IOException {
    return sendOverHttps(new SyncRequest(List.of(), 1, null, null)).tokens().get(0);
  }

  private static SyncResponse sendOverHttps(SyncRequest request) throws IOException {
    return cluster.publicApi.execute(PublicCalls.synchronize(request));
  }

  private static BankId getBankId() {
    return cluster.gateways.bankId();
  }

  private static List<String> listReceipts(OffpayPhone phone) {
    List<PaymentRecord> records = phone.getWallet().listPayments(Long.MAX_VALUE, 1_000);
    assertThat(records).extracting(PaymentRecord::state).containsOnly(PaymentState.SETTLED);
    return records.stream().map(record -> Arrays.toString(record.verdict().encode())).toList();
  }

  private static void synchronizeFully(OffpayPhone phone) {
    TestCluster.waitUntilAsserted(
        () -> {
          phone.synchronize();
          assertThat(phone.hasUndecidedPackets()).isFalse();
        });
  }

  private static OffpayPhone enrolPhone(ApiClient client) throws IOException {
    WalletId wallet =
        cluster
            .callBank(
                BankCalls.registerWallet(
                    new Registration(UUID.randomUUID().toString(), "Phone", null)))
            .wallet();
    cluster.callBank(
        BankCalls.depositFunds(TransactionRequest.of(wallet, DEPOSIT_AMOUNT, "funding")));
    return MinifiedApp.enrolPhone(
        Files.createTempDirectory(directory, "phone"),
        client.withRetryTimeout(TestCluster.TIMEOUT),
        getBankId(),
        cluster.callBank(BankCalls.createEnrolmentCode(wallet, null, null)).code());
  }
}
