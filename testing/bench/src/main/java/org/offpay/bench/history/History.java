package org.offpay.bench.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.protocol.WalletId;

/**
 * Everything that the clients of one run sent and got back.
 *
 * @param walletIds the id of each active wallet of the plan
 * @param deposits what each active wallet held before its first allowance
 * @param hangupReads the reads that looked for payments whose every copy hung up
 * @param finalReads one read of each active wallet after the load
 */
public record History(
    Plan plan,
    long[] walletIds,
    long[] deposits,
    AllowanceLog allowances,
    PacketStore packets,
    VerdictStore verdicts,
    List<UploadLog> uploadLogs,
    ReadLog timedReads,
    List<BalanceRead> hangupReads,
    List<SnapshotRead> snapshots,
    ReadLog finalReads) {

  /** Creates the empty history of a plan. */
  public static History create(Plan plan, long[] walletIds, long[] deposits) {
    return new History(
        plan,
        walletIds,
        deposits,
        new AllowanceLog(plan.allowances().size()),
        new PacketStore(plan),
        new VerdictStore(plan.payments().size()),
        new CopyOnWriteArrayList<>(),
        new ReadLog(plan.readWallets()),
        new ArrayList<>(),
        new CopyOnWriteArrayList<>(),
        ReadLog.createForAllWallets(plan.activeWalletCount()));
  }

  public UploadLog addUploadLog(UploadSchedule schedule) {
    UploadLog log = new UploadLog(schedule, verdicts, this::getPayerShard);
    uploadLogs.add(log);
    return log;
  }

  public long sumDeposits() {
    return Arrays.stream(deposits).sum();
  }

  public WalletId getWalletId(int wallet) {
    return new WalletId(walletIds[wallet]);
  }

  private int getPayerShard(int payment) {
    return plan.payments().getKind(payment).isIntact()
        ? getWalletId(plan.getPayer(payment)).shard()
        : UploadLog.ANY_SHARD;
  }
}
