package org.offpay.ledger;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.ShardControls;
import org.offpay.ledger.api.command.AmendWallet;
import org.offpay.ledger.api.command.Amendment;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.DecideApproval;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.EraseWallet;
import org.offpay.ledger.api.command.TransferFunds;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.query.ReadRecipient;
import org.offpay.ledger.api.query.ReadWalletSettings;
import org.offpay.protocol.WalletId;

/**
 * Sends amendments, erasures, large transactions and their decisions, and checks every success
 * against the controls.
 */
final class SimulatedControls {
  private static final long THRESHOLD = 500;
  private static final long MAX_ESCROW = 250;
  private static final long MAX_DAILY_LOAD = 600;
  private static final long MAX_PAYMENT = 12;
  private static final String LIMITED = "limited";

  static final ShardControls CONTROLS =
      new ShardControls(
          THRESHOLD,
          5_000,
          List.of(
              new ShardControls.Profile(
                  LIMITED, ShardControls.UNLIMITED, MAX_ESCROW, MAX_PAYMENT, MAX_DAILY_LOAD)));

  final Set<String> seenCases = new HashSet<>();

  private final SimulatedCluster cluster;
  private final Random random;
  private final Map<Key, Command<?>> requests = new LinkedHashMap<>();
  private final Set<Key> approved = new HashSet<>();
  private final Set<Key> rejected = new HashSet<>();
  private final Set<Key> applied = new HashSet<>();
  private final Map<WalletId, String> profiles = new HashMap<>();
  private final Set<WalletId> closed = new HashSet<>();
  private final Set<ByteBuffer> allowanceIds = new HashSet<>();

  private record Key(WalletId wallet, String reference) {}

  SimulatedControls(SimulatedCluster cluster, Random random) {
    this.cluster = cluster;
    this.random = random;
    cluster.successListener = this::checkSuccess;
  }

  /** A shard has the controls from its first command of format 6 on. */
  void start(List<WalletId> wallets) {
    for (WalletId wallet : wallets) {
      cluster.execute(
          wallet.shard(),
          new AmendWallet(wallet, new Amendment("first", "Name", null, null, false, 0)));
    }
  }

  void sendAmendment(WalletId wallet) {
    String profile = random.nextBoolean() ? LIMITED : ShardControls.DEFAULT_PROFILE;
    cluster.sendCommand(
        wallet.shard(),
        new AmendWallet(
            wallet,
            new Amendment(
                "amendment-" + random.nextInt(20),
                null,
                profile,
                random.nextBoolean(),
                random.nextInt(12) == 0,
                0)));
    if (closed.contains(wallet)) {
      long balance = cluster.model.getMoney(wallet).balance();
      cluster.sendCommand(
          wallet.shard(),
          balance == 0
              ? new EraseWallet(wallet, 0)
              : new Withdraw(wallet, balance, "sweep-" + random.nextLong()));
    }
  }

  void sendLargeTransaction(WalletId wallet, WalletId recipient) {
    String reference = "large-" + random.nextInt(6);
    long amount = THRESHOLD + random.nextInt(2);
    Command<?> command =
        switch (random.nextInt(3)) {
          case 0 -> new Deposit(wallet, amount, reference);
          case 1 -> new Withdraw(wallet, amount, reference);
          default ->
              TestTransfers.createTransfer(
                  wallet,
                  cluster.query(recipient.shard(), new ReadRecipient(recipient)),
                  amount,
                  reference);
        };
    cluster.sendCommand(
        wallet.shard(), requests.computeIfAbsent(new Key(wallet, reference), key -> command));
  }

  void sendDecision() {
    if (!requests.isEmpty()) {
      Key key = List.copyOf(requests.keySet()).get(random.nextInt(requests.size()));
      cluster.sendCommand(
          key.wallet().shard(),
          new DecideApproval(
              key.wallet(),
              key.reference(),
              random.nextInt(3) > 0,
              new Attribution(random.nextBoolean() ? TestTransfers.CLERK.actor() : "manager", "")));
    }
  }

  void assertFinalSettings(WalletId wallet) {
    ReadWalletSettings.Result settings =
        cluster.query(wallet.shard(), new ReadWalletSettings(wallet));
    assertThat(settings.limitProfile())
        .isEqualTo(profiles.getOrDefault(wallet, ShardControls.DEFAULT_PROFILE));
    assertThat(settings.closedAtMillis() != 0).isEqualTo(closed.contains(wallet));
  }

  private void checkSuccess(Command<?> command, Object result) {
    boolean isNew = result instanceof ExternalTransaction transaction && !transaction.repeated();
    if (command instanceof DecideApproval decision) {
      recordDecision(decision, (DecideApproval.Result) result);
    } else if (command instanceof AmendWallet change && isNew) {
      recordAmendment(change);
    } else if (command instanceof Deposit deposit && isNew) {
      assertThat(closed).doesNotContain(deposit.wallet());
      checkApproval(new Key(deposit.wallet(), deposit.externalReference()), deposit.amount());
    } else if (command instanceof Withdraw withdrawal && isNew) {
      checkApproval(
          new Key(withdrawal.wallet(), withdrawal.externalReference()), withdrawal.amount());
    } else if (command instanceof TransferFunds transfer && isNew) {
      checkApproval(
          new Key(transfer.wallet(), transfer.instruction().externalReference()),
          transfer.instruction().amount());
    } else if (command instanceof EraseWallet erasure) {
      assertThat(closed).contains(erasure.wallet());
      assertThat(cluster.model.getMoney(erasure.wallet()).escrow()).isZero();
      seenCases.add("erased");
    } else if (result instanceof AllowanceTerms terms
        && allowanceIds.add(ByteBuffer.wrap(terms.allowanceId()))) {
      checkLoad(terms);
    }
  }

  private void recordDecision(DecideApproval decision, DecideApproval.Result result) {
    Key key = new Key(decision.wallet(), decision.externalReference());
    assertThat(result.isApplied()).isEqualTo(applied.contains(key));
    if (result.approved() != null) {
      // Only a transfer has its requester's name here.
      assertThat(
              requests.get(key) instanceof TransferFunds
                  && decision.attribution().actor().equals(TestTransfers.CLERK.actor()))
          .as("approved by its requester")
          .isFalse();
      approved.add(key);
      cluster.sendCommand(key.wallet().shard(), requests.get(key));
    } else if (!result.isApplied()) {
      rejected.add(key);
      seenCases.add("rejected");
    }
  }

  private void recordAmendment(AmendWallet change) {
    assertThat(applied.add(new Key(change.wallet(), change.amendment().externalReference())))
        .isTrue();
    profiles.put(
        change.wallet(),
        requireNonNullElse(change.amendment().limitProfile(), ShardControls.DEFAULT_PROFILE));
    if (change.amendment().closes()) {
      closed.add(change.wallet());
      seenCases.add("closed");
    }
  }

  private void checkApproval(Key key, long amount) {
    assertThat(applied.add(key)).as("%s is applied once", key).isTrue();
    assertThat(rejected).doesNotContain(key);
    if (amount > THRESHOLD) {
      assertThat(approved).contains(key);
      seenCases.add("approved");
    }
  }

  /** A run is shorter than a day. */
  private void checkLoad(AllowanceTerms terms) {
    assertThat(closed).doesNotContain(terms.wallet());
    if (LIMITED.equals(profiles.get(terms.wallet()))) {
      assertThat(terms.maxPaymentAmount()).isEqualTo(MAX_PAYMENT);
      assertThat(cluster.model.getMoney(terms.wallet()).escrow() + terms.ceiling())
          .isLessThanOrEqualTo(MAX_ESCROW);
      assertThat(cluster.model.limitedLoads.merge(terms.wallet(), terms.ceiling(), Long::sum))
          .isLessThanOrEqualTo(MAX_DAILY_LOAD);
      seenCases.add("limited load");
    }
  }
}
