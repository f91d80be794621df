package org.offpay.systemtests.banking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.banking.SharedCluster.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.api.ErrorCode;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.client.ApiCall;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

class FeedRetentionTest {
  @RegisterExtension static final SharedCluster cluster = new SharedCluster();

  @Test
  void audit_feedTruncatedAfterConsumerCaughtUp_recomputesFromBaseline(@TempDir Path directory)
      throws IOException {
    Path outdatedExport = directory.resolve("outdated");
    Path baseline = directory.resolve("baseline");
    cluster.runOffpay("bank export", outdatedExport).requireSuccess();
    cluster.runOffpay("bank feed commit core").requireSuccess();
    cluster
        .runOffpay("bank policy --grace=0s,7d,30d --retention=0s --expiry-margin=1s")
        .requireSuccess();
    SampleWallet wallet = cluster.test.createWallet(1);
    cluster.test.getBank().createPayer(wallet, 700, new AllowanceRequest(500, null, 1L, 0L, null));
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(cluster.callBank(BankCalls.listAllowances(wallet.id(), 0)).allowances())
                .isEmpty());

    cluster.runOffpay("bank export", baseline).requireSuccess();
    ApiCall<EventPage> readFromStart = BankCalls.readFeed(Cursor.parse("0"), null, 100);
    EventPage retained = cluster.callBank(readFromStart);
    assertThat(retained.events())
        .extracting(LedgerEvent::type)
        .containsExactly(
            EventType.REGISTRATION,
            EventType.DEPOSIT,
            EventType.ALLOWANCE,
            EventType.ESCROW_RELEASE);
    cluster.callBank(BankCalls.commitCursor("core", retained.nextCursor()));
    TestCluster.waitUntilAsserted(
        () -> assertRefused(ErrorCode.FEED_TRUNCATED, () -> cluster.callBank(readFromStart)));

    cluster.settlePayment(cluster.test.createPayer(1), 0, wallet, 50);
    assertThat(cluster.runOffpay("bank statement --reconcile", wallet.name()).errors())
        .contains("Closing balance 7.50 EUR", "Carried forward: balance 7.00 EUR");
    assertThat(cluster.runOffpayJson("audit --full").at("/full/balance_origin").asText())
        .isEqualTo("audit_start");
    assertThat(
            cluster
                .runOffpayJson("audit", "--baseline", baseline)
                .at("/full/signature_count")
                .asInt())
        .isOne();
    assertThat(cluster.runOffpay("audit --baseline", outdatedExport).requireFailure())
        .contains("use a newer export");

    Path rows = baseline.resolve("wallets.csv");
    Files.writeString(rows, Files.readString(rows).replace(",7.00,", ",6.99,"));
    CommandResult mismatch = cluster.runOffpay("audit --baseline", baseline);
    mismatch.requireFailure();
    assertThat(mismatch.output()).contains("the balance of wallet " + wallet.id(), "by +1");
  }
}
