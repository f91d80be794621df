package org.offpay.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.policy.Guarantee;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.Range;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.RefundRequest;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.ledger.api.query.FindExternalTransaction;
import org.offpay.ledger.api.query.FindRegistration;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledger.api.query.ListAllowances;
import org.offpay.ledger.api.query.ListEvidence;
import org.offpay.ledger.api.query.ListFeedConsumers;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ReadSnapshotDigest;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.ledger.api.query.ReadStatement;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SamplePayer;
import org.offpay.localcluster.sample.SamplePayment;
import org.offpay.localcluster.sample.SampleWallet;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.WalletId;

/** Writes every kind of ledger row and event, and lists the requests that read them back. */
final class FixtureLedger {
  private static final int PAGE_SIZE = 1_000;

  private final List<SampleWallet> wallets = new ArrayList<>();
  private final List<byte[]> packets = new ArrayList<>();

  /** Sets a policy under which allowances and records outlast {@code lifetime}. */
  void setPolicy(SampleBank bank, Duration lifetime) throws IOException {
    WalletId guarantee = createWallet(bank, "guarantee").id();
    long millis = lifetime.toMillis();
    AllowanceLimits limits =
        new AllowanceLimits(
            100_000,
            100_000,
            AllowanceLimits.DEFAULT.serialCount(),
            new Range(1, millis, millis),
            AllowanceLimits.UNRESTRICTED.graceMillis());
    Policy policy =
        Policy.DEFAULT
            .withAllowanceLimits(limits)
            .withRetentionMillis(millis)
            .withExpiryMarginMillis(1_000L)
            .withGuarantee(new Guarantee(guarantee, 1_000, 1_000));
    bank.getBankApi().execute(BankCalls.updatePolicy(0, policy));
    bank.getBankApi()
        .execute(BankCalls.depositFunds(TransactionRequest.of(guarantee, 5_000, "capital")));
  }

  void addCustomers(SampleBank bank, String namePrefix) throws IOException {
    ApiClient bankApi = bank.getBankApi();
    bankApi.execute(BankCalls.commitCursor(namePrefix + "consumer", null));
    SampleWallet payee = createWallet(bank, namePrefix + "café");
    SamplePayer payer =
        bank.createPayer(
            createWallet(bank, namePrefix + "payer"), 3_000, AllowanceRequest.of(1_000));
    SamplePayment settled = payer.createPayment(0, payee, 100);
    SamplePayment conflict = payer.createPayment(0, payee, 7);
    decidePayment(bank, settled, Outcome.SETTLED);
    decidePayment(bank, payer.createPayment(150, payee, 20), Outcome.SETTLED);
    for (int index = 0; index < 4; index++) {
      // Payees on both shards, so that the log holds transfers.
      decidePayment(
          bank,
          payer.createPayment(1 + index, createWallet(bank, namePrefix + "payee-" + index), 3),
          Outcome.SETTLED);
    }
    decidePayment(bank, payer.createPayment(9, payee, 999), Outcome.OVERSPEND);
    decidePayment(bank, conflict, Outcome.SERIAL_CONFLICT);

    bankApi.execute(
        BankCalls.compensatePayee(conflict.body().sign(payer.bankId(), payer.wallet().key())));
    bank.createWalletClient(payee)
        .execute(calls -> calls.refundPayment(RefundRequest.of(settled.body(), 40), 1));
    bankApi.execute(BankCalls.withdrawFunds(TransactionRequest.of(payee.id(), 5, "withdrawal")));
    bankApi.execute(
        BankCalls.changeStatus(payee.id(), new StatusChange(AccountStatus.FROZEN, "freeze")));
    bankApi.execute(BankCalls.replaceKey(payee.id(), new KeyReplacement(0, null)));

    SampleWallet released = createWallet(bank, namePrefix + "released");
    bank.createPayer(released, 50, new AllowanceRequest(50, null, 1L, 0L, null));
    waitUntilAsserted(() -> assertThat(bank.readBalance(released).escrow()).isZero());
  }

  RecordedAnswers recordAnswers(SampleBank bank) throws IOException {
    List<ApiCall<?>> reads =
        new ArrayList<>(
            List.of(
                BankCalls.getPolicy(),
                BankCalls.listConsumers(),
                BankCalls.listFraudProofs(null, 0),
                BankCalls.readFeed(null, bank.takeSnapshot().feedCursor(), PAGE_SIZE)));
    for (SampleWallet wallet : wallets) {
      reads.add(BankCalls.findWallet(wallet.name(), Consistency.STRONG));
      reads.add(BankCalls.listAllowances(wallet.id(), 0));
      reads.add(BankCalls.getStatement(wallet.id(), null, null, PAGE_SIZE));
    }
    return RecordedAnswers.recordAnswers(bank, packets, reads);
  }

  static List<ShardExchange> recordShardExchanges(LedgerClient ledger, String namePrefix) {
    WalletId payer = ledger.findRegistration(namePrefix + "payer").join();
    long epoch = ledger.getSnapshots().takeSnapshot().join().epoch();
    return Stream.<Query<?>>of(
            new ReadWallet(payer),
            new ReadPendingCredits(WalletId.of(1 - payer.shard(), 1)),
            new ListAllowances(payer, 0, PAGE_SIZE),
            new FindRegistration(namePrefix + "payer"),
            new FindExternalTransaction(payer, "deposit-1"),
            new GetDocument("policy", 0),
            new ReadShard(),
            new ReadFeed(0, PAGE_SIZE),
            new ReadStatement(payer, 0, PAGE_SIZE),
            new ListPayments(payer, 0, 1),
            new ListEvidence(payer, 0, 1),
            new ListFeedConsumers(),
            new ReadSnapshotSummary(epoch),
            new ReadSnapshotRows(epoch, payer, PAGE_SIZE),
            new ReadSnapshotDigest(epoch))
        .map(
            query ->
                ShardExchange.recordExchange(
                    ledger, query instanceof GetDocument ? 0 : payer.shard(), query))
        .toList();
  }

  private SampleWallet createWallet(SampleBank bank, String name) throws IOException {
    SampleWallet wallet = bank.createWallet(name);
    wallets.add(wallet);
    return wallet;
  }

  private void decidePayment(SampleBank bank, SamplePayment payment, Outcome expected)
      throws IOException {
    assertThat(bank.uploadUntilDecided(0, List.of(payment.packet())))
        .extracting(Verdict::outcome)
        .containsExactly(expected);
    packets.add(payment.packet());
  }
}
