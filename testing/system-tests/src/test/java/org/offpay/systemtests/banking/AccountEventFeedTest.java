package org.offpay.systemtests.banking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.MonitoringClient;
import org.offpay.admin.ServerId;
import org.offpay.api.ApiJson;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.history.EventType;
import org.offpay.api.history.LedgerEvent;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.SignedPayment;
import org.offpay.systemtests.support.TestCluster;

/** The feed's events that move no money, as a bank's loader and its monitoring see them. */
class AccountEventFeedTest {
  @RegisterExtension
  static final SharedCluster cluster =
      new SharedCluster(new TestCluster(new LocalClusterOptions(1, 1)));

  @Test
  void readFeed_doubleSpendThenAnAddedShard_hasTheAccountEventsWhileTheyAreEnabled()
      throws IOException {
    SamplePayer payer = cluster.test.createPayer(0);
    SampleWallet victim = cluster.createNamedWallet("victim");
    cluster.settlePayment(payer, 0, victim, 50);
    SignedPayment rejected = cluster.uploadPayment(payer, 0, victim, 40, Outcome.SERIAL_CONFLICT);
    String payerName = payer.wallet().name();

    List<LedgerEvent> events = readFeed();

    assertThat(events)
        .extracting("type", "walletReference", "recipientReference", "status", "fraud")
        .containsExactly(
            tuple(EventType.REGISTRATION, payerName, null, null, null),
            tuple(EventType.DEPOSIT, payerName, null, null, null),
            tuple(EventType.ALLOWANCE, payerName, null, null, null),
            tuple(EventType.REGISTRATION, "victim", null, null, null),
            tuple(EventType.PAYMENT, payerName, "victim", null, null),
            tuple(EventType.DOUBLE_SPEND, payerName, "victim", null, null),
            tuple(
                EventType.STATUS_CHANGE,
                payerName,
                null,
                AccountStatus.BLOCKED,
                Outcome.SERIAL_CONFLICT));
    assertThat(events.get(5))
        .extracting("signedPayment", "unpaidPayee", "recipient")
        .containsExactly(rejected, victim.id(), null);
    assertThat(
            MonitoringClient.sumSeries(
                cluster.test.fetchMetrics(ServerId.ofNode(0)),
                "offpay_shard_fraud_timestamp_seconds"))
        .isEqualTo(events.get(5).timeMillis() / 1000.0);
    cluster.runOffpay("audit --full").requireSuccess();

    assertThat(cluster.runOffpay("bank feed settings --no-account-events").requireSuccess())
        .contains("off");
    cluster.runOffpay("topology add-shards --total=2").requireSuccess();
    cluster.test.createWallet(1);
    assertThat(readFeed()).isEqualTo(events);
    cluster.runOffpay("bank feed settings --account-events").requireSuccess();
    cluster.runOffpay("bank freeze victim").requireSuccess();
    assertThat(cluster.runOffpay("bank feed settings").requireSuccess()).endsWith("on\n");
    assertThat(readFeed().get(events.size()).status()).isEqualTo(AccountStatus.FROZEN);
  }

  private static List<LedgerEvent> readFeed() throws IOException {
    List<LedgerEvent> events = new ArrayList<>();
    for (String line : cluster.runOffpay("bank feed read").requireSuccess().lines().toList()) {
      events.add(ApiJson.readResponse(line.getBytes(UTF_8), LedgerEvent.class));
    }
    return events;
  }
}
