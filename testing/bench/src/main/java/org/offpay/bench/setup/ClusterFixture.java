package org.offpay.bench.setup;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ServerId;
import org.offpay.bench.Progress;
import org.offpay.bench.cluster.BankConnection;
import org.offpay.bench.cluster.ClusterMeter;
import org.offpay.bench.cluster.TargetCluster;
import org.offpay.bench.cluster.UsageSample;
import org.offpay.bench.group.GeneratorGroup;
import org.offpay.bench.group.GeneratorId;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.ReadLog;
import org.offpay.bench.history.SnapshotRead;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.report.WorkCosts;
import org.offpay.bench.workload.Workload;
import org.offpay.client.BankCalls;
import org.offpay.crypto.CryptoRoofline;
import org.offpay.transport.Futures;

/** One generator's use of a cluster: its connections, its policy change and its money. */
public final class ClusterFixture implements AutoCloseable {
  /** A step of the set-up or of the checks. */
  public interface Step {
    void run() throws InterruptedException;
  }

  /** What a step cost. The servers' time includes their work for other generators. */
  public record StepFigures(
      String step,
      long count,
      double seconds,
      @JsonProperty("generator_cpu_s") double generatorCpuSeconds,
      @JsonProperty("server_cpu_s") double serverCpuSeconds) {}

  private final long startMicros = HistoryClock.getMicros();
  private final TargetCluster target;
  private final GeneratorId generator;
  private final Progress progress;
  private final BankConnection connection;
  private final GeneratorGroup group;
  private final ClusterMeter meter;
  private final CryptoRoofline cryptoRoofline = new CryptoRoofline();
  private final double cryptoRooflineMicros;
  private Optional<PolicyOverride> policyOverride = Optional.empty();
  private final List<StepFigures> steps = new ArrayList<>();
  private int exportCount;
  private SnapshotRead baseline = new SnapshotRead(0, 0, 0, 0);

  public ClusterFixture(TargetCluster target, GeneratorId generator, Progress progress)
      throws IOException {
    this.target = target;
    this.generator = generator;
    this.progress = progress;
    connection = new BankConnection(target.directory());
    group = new GeneratorGroup(connection, generator);
    meter = new ClusterMeter(connection, target.localCluster());
    progress.reportStep("measuring the crypto roofline");
    cryptoRooflineMicros = cryptoRoofline.measureFastestRound();
  }

  /**
   * Sets the policy, registers the workload's wallets and funds the active ones.
   *
   * @param retention null keeps the bank's retention
   */
  public GeneratorWallets createWallets(Plan plan, long[] deposits, @Nullable Duration retention)
      throws InterruptedException {
    if (generator.isFirst()) {
      policyOverride = Optional.of(new PolicyOverride(connection, plan.workload(), retention));
      baseline = takeSnapshot();
    }
    group.waitForAll("connected");
    GeneratorWallets wallets = new GeneratorWallets(connection, plan, generator, deposits.length);
    measureStep("registering wallets", plan.getWalletCount(), wallets::registerAll);
    measureStep("funding wallets", deposits.length, () -> wallets.depositAll(deposits));
    return wallets;
  }

  /** Announces and runs a step that handles {@code count} items, and records its cost. */
  public StepFigures measureStep(String description, long count, Step step)
      throws InterruptedException {
    progress.reportStep(description + ": " + count);
    UsageSample before = meter.sampleUsage();
    long stepMicros = HistoryClock.getMicros();
    step.run();
    double seconds = HistoryClock.toSeconds(HistoryClock.getMicros() - stepMicros);
    UsageSample after = meter.sampleUsage();
    double serverSeconds =
        Stream.of(ServerId.Kind.values())
            .mapToDouble(kind -> after.computeCpuSeconds(kind, before))
            .sum();
    StepFigures figures =
        new StepFigures(
            description,
            count,
            seconds,
            after.generatorCpuSeconds() - before.generatorCpuSeconds(),
            serverSeconds);
    steps.add(figures);
    return figures;
  }

  public List<StepFigures> listSteps() {
    return List.copyOf(steps);
  }

  /** Takes a snapshot, and subtracts what the cluster held before {@link #createWallets}. */
  public SnapshotRead takeSnapshot() {
    long requestMicros = HistoryClock.getMicros();
    var totals = connection.callBank(BankCalls.takeSnapshot()).value();
    return new SnapshotRead(
        requestMicros,
        HistoryClock.getMicros(),
        totals.balanceTotal() - baseline.balanceTotal(),
        totals.escrowTotal() - baseline.escrowTotal());
  }

  /**
   * Reads every wallet from a new snapshot, into a log that is indexed by wallet. All generators
   * must call this together, because nodes keep only a few snapshots.
   */
  public void readLedger(long[] walletIds, ReadLog log) throws InterruptedException {
    long requestMicros = HistoryClock.getMicros();
    String step = "export-" + ++exportCount;
    group.waitForAll(step);
    long epoch =
        group.exchangeMaximum(
            step + "-epoch",
            generator.isFirst()
                ? connection.callBank(BankCalls.takeSnapshot()).value().epoch()
                : 0);
    new SnapshotReader(walletIds, log, requestMicros, HistoryClock.getMicros())
        .readWallets(connection.getAdmin().getLedger().getSnapshots(), epoch);
  }

  public TargetCluster getTarget() {
    return target;
  }

  public GeneratorId getGenerator() {
    return generator;
  }

  public Progress getProgress() {
    return progress;
  }

  public BankConnection getConnection() {
    return connection;
  }

  public GeneratorGroup getGroup() {
    return group;
  }

  public ClusterMeter getMeter() {
    return meter;
  }

  /** Measures one round of the roofline's work under the machine's present load. */
  public double measureCryptoMicros() {
    return cryptoRoofline.measureRound();
  }

  public WorkCosts measureWorkCosts(Workload workload) {
    return WorkCostMeter.measureCosts(cryptoRooflineMicros, workload.serialsPerAllowance());
  }

  public double getCryptoRooflineMicros() {
    return cryptoRooflineMicros;
  }

  public double computeSetupSeconds(long loadStartMicros) {
    return HistoryClock.toSeconds(loadStartMicros - startMicros);
  }

  @Override
  public void close() {
    target.reportCrash(progress);
    try (connection) {
      policyOverride.ifPresent(PolicyOverride::close);
    } catch (CompletionException | IllegalStateException exception) {
      progress.reportStep("warning: cannot restore the policy: " + Futures.unwrapError(exception));
    }
  }
}
