package org.offpay.simulator;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.Set;
import org.offpay.admin.GatewayClients;
import org.offpay.api.wallet.BankInfo;
import org.offpay.client.PublicCalls;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.simulator.concurrent.FixedRatePacer;
import org.offpay.simulator.concurrent.TaskPool;
import org.offpay.simulator.partition.CrowdPartition;
import org.offpay.simulator.partition.NeighborConnections;
import org.offpay.simulator.phone.CrowdCrypto;
import org.offpay.simulator.phone.Phone;
import org.offpay.simulator.phone.PhoneContext;
import org.offpay.simulator.result.Counter;
import org.offpay.simulator.result.Metrics;
import org.offpay.simulator.result.RunDescription;
import org.offpay.simulator.result.SimulationResult;
import org.offpay.simulator.result.StormResult;
import org.offpay.simulator.schedule.PhoneRange;
import org.offpay.simulator.schedule.Scenario;
import org.offpay.simulator.schedule.Schedule;

/** Runs one partition of a scenario against a cluster: enrolment, crowd, reconnect storm, audit. */
public final class Simulation {
  private final Scenario scenario;
  private final Schedule schedule;
  private final CrowdPartition partition;
  private final PhoneRange range;
  private final RunDescription run;
  private final Pace pace;
  private final ProgressLog progress;
  private final Metrics metrics = new Metrics();

  /** {@code runId} is part of the wallets' references, so it must be new to the cluster. */
  public Simulation(
      Scenario scenario, CrowdPartition partition, String runId, Pace pace, ProgressLog progress) {
    this.scenario = scenario;
    this.schedule = scenario.schedule();
    this.partition = partition;
    this.range = partition.getPhones(schedule);
    this.run =
        new RunDescription(
            runId, partition.count(), schedule.getDurationSeconds(), scenario.describeParameters());
    this.pace = pace;
    this.progress = progress;
  }

  /** Call it once. It deposits money that does not exist, so the cluster must be a test cluster. */
  public SimulationResult runPartition(GatewayClients gateways) throws IOException {
    try (NeighborConnections network = connectPeers();
        BankClientPool bank = new BankClientPool(gateways)) {
      BankInfo info = bank.getWalletApi(0).execute(PublicCalls.getKeys());
      BankKeys keys = info.verifyKeys(CrowdCrypto.INSTANCE, gateways.bankId());
      PhoneContext context =
          new PhoneContext(scenario, keys, info.currency(), System.currentTimeMillis(), metrics);

      progress.reportPhase("enrolling " + range.getPhoneCount() + " phones");
      CrowdEnrolment enrolment =
          new CrowdEnrolment(bank, context, run.runId(), info.allowanceLimits());
      List<Phone> phones = enrolment.enrolPhones(range, progress);
      try (EventGraph events = new EventGraph(context, partition, phones, bank, network)) {
        runSchedule(events, phones, new TransitAccount(bank));
      }
      StormResult storm = runStorm(phones, bank, network);
      auditPhones(
          phones,
          new WalletAudit(context, bank, enrolment.getDepositAmount(), progress),
          bank.getPool());
      return new SimulationResult(
          run,
          List.of(partition.index()),
          progress.getElapsedMillis(),
          metrics.readCounters(),
          1,
          metrics.listTraces(),
          phones.stream().mapToLong(Phone::getRadioByteCount).toArray(),
          storm);
    }
  }

  private NeighborConnections connectPeers() throws IOException {
    Set<Integer> neighbors = partition.findNeighbors(schedule);
    if (!neighbors.isEmpty()) {
      progress.reportPhase("connecting to partitions " + neighbors);
    }
    return new NeighborConnections(partition, neighbors, run);
  }

  private void runSchedule(EventGraph events, List<Phone> phones, TransitAccount transit)
      throws IOException {
    progress.reportPhase("running: " + schedule.getDescription());
    FixedRatePacer pacer = new FixedRatePacer(pace.speed());
    for (int slot = 0; slot < schedule.getSlotCount(); slot++) {
      if (slot == schedule.getSlotCount() / 2) {
        revokeFirstGate(phones, transit);
      }
      events.addSlot(slot, pacer);
      int percent = 100 * slot / schedule.getSlotCount();
      progress.reportPeriodically(
          () ->
              String.format(
                  Locale.ROOT,
                  "%d%% of the schedule: %,d encounters, %,d payments, %,d uploads",
                  percent,
                  metrics.getCounter(Counter.ENCOUNTERS),
                  metrics.getCounter(Counter.ACCEPTED_SALES),
                  metrics.getCounter(Counter.UPLOADED_PACKETS)));
    }
    events.awaitEvents();
  }

  private void revokeFirstGate(List<Phone> phones, TransitAccount transit) throws IOException {
    OptionalInt gate = scenario.findFirstGate();
    if (gate.isPresent() && range.containsPhone(gate.getAsInt())) {
      transit.revokeGate(phones.get(gate.getAsInt() - range.start()));
      metrics.incrementCounter(Counter.REVOKED_GATES);
    }
  }

  private StormResult runStorm(
      List<Phone> phones, BankClientPool bank, NeighborConnections network) {
    phones.forEach(Phone::enterRealTime);
    progress.reportPhase("the schedule has ended");
    long packetCount = phones.stream().mapToLong(Phone::getPacketCount).sum();
    long totalPacketCount = network.sumAtBarrier(packetCount);
    progress.reportPhase("coverage returns: the crowd uploads " + totalPacketCount + " packets");
    // Rates in proportion to the backlogs keep the total rate constant to the end.
    double packetsPerSecond =
        pace.uploadsPerSecond() * Math.max(1, packetCount) / Math.max(1, totalPacketCount);
    StormResult storm = new ReconnectStorm(bank, packetsPerSecond).drainPhones(phones, progress);
    // The audit must wait: another partition may still upload payments of this one's wallets.
    long remainingCount =
        network.sumAtBarrier(phones.stream().mapToLong(Phone::getPacketCount).sum());
    progress.reportPhase("the uploads have ended with " + remainingCount + " packets undecided");
    return storm;
  }

  private void auditPhones(List<Phone> phones, WalletAudit audit, TaskPool pool)
      throws IOException {
    progress.reportPhase("auditing " + phones.size() + " wallets");
    pool.runForEach(
        phones.size(),
        index -> {
          audit.auditPhone(phones.get(index));
          progress.reportPeriodically(
              () -> "audited " + index + " of " + phones.size() + " wallets");
        });
    if (partition.index() == 0) {
      audit.auditSnapshot();
    }
  }
}
