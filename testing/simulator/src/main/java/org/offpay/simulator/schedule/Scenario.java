package org.offpay.simulator.schedule;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.offpay.api.ApiJson;
import org.offpay.relay.routing.Routing;

/** Everything that determines a run. All partitions of a run have an equal scenario. */
public record Scenario(
    Schedule schedule, Activity activity, Faults faults, Routing routing, boolean usesDenyList) {
  private static final List<RelayBehavior> MISBEHAVIORS =
      List.of(RelayBehavior.DROP, RelayBehavior.DAMAGE, RelayBehavior.FLOOD);
  private static final int MIN_OUTAGE_SECONDS = 2 * 3600;
  private static final int MAX_OUTAGE_SECONDS = 12 * 3600;
  private static final double MIN_CLOCK_ERROR_MILLIS = TimeUnit.MINUTES.toMillis(1);
  private static final double MAX_CLOCK_ERROR_MILLIS = TimeUnit.DAYS.toMillis(365);

  /** Returns the parameters by name, for the report and to compare the scenarios of partitions. */
  public Map<String, String> describeParameters() {
    Map<String, String> parameters = new LinkedHashMap<>();
    parameters.put("Schedule", schedule.getDescription());
    parameters.put(
        "Activity",
        "seed %s, %s payments per visitor and day, coverage probability %s"
            .formatted(activity.seed(), activity.paymentsPerDay(), activity.coverageProbability()));
    parameters.put(
        "Routing",
        "%s, copy budget %s renewed every %s min, verdict gossip for %s min"
            .formatted(
                ApiJson.formatEnum(routing.forwarding()),
                routing.copyBudget(),
                routing.renewalInterval().toMinutes(),
                routing.gossipDuration().toMinutes()));
    parameters.put(
        "Faults",
        "misbehaving relays %s, cloned wallets %s, killed steps %s, dead batteries %s, wrong clocks %s"
            .formatted(
                faults.misbehavingRelays(),
                faults.clonedWallets(),
                faults.killedSteps(),
                faults.deadBatteries(),
                faults.wrongClocks()));
    parameters.put("Deny list", usesDenyList ? "on" : "off");
    return parameters;
  }

  /** Returns the schedule's encounters, without those in which a battery is dead. */
  public List<Encounter> listEncounters(int slot, PhoneRange phones) {
    return schedule.listEncounters(slot, phones).stream()
        .filter(
            encounter ->
                isPowered(encounter.initiator(), encounter.timeSeconds())
                    && isPowered(encounter.responder(), encounter.timeSeconds()))
        .toList();
  }

  public boolean isOnline(int phone, int timeSeconds) {
    return schedule.hasCoverage(phone, timeSeconds / Schedule.SLOT_SECONDS)
        && isPowered(phone, timeSeconds);
  }

  public RelayBehavior getBehavior(int phone) {
    SplittableRandom random = Draw.BEHAVIOR.createRandom(activity.seed(), phone, 0);
    return random.nextDouble() < faults.misbehavingRelays() && isVisitor(phone)
        ? MISBEHAVIORS.get(random.nextInt(MISBEHAVIORS.size()))
        : RelayBehavior.HONEST;
  }

  public boolean isVisitor(int phone) {
    return schedule.getRole(phone) == OwnerRole.VISITOR;
  }

  /** Returns the gate that the operator revokes midway, and that audits the gates' account. */
  public OptionalInt findFirstGate() {
    return IntStream.range(0, schedule.getPhoneCount()).filter(this::isGate).findFirst();
  }

  public boolean isGate(int phone) {
    return schedule.getRole(phone) == OwnerRole.TRANSIT_GATE;
  }

  public boolean isCloned(int phone) {
    return Draw.CLONE.drawBoolean(faults.clonedWallets(), activity.seed(), phone, 0)
        && isVisitor(phone);
  }

  public long getClockErrorMillis(int phone) {
    SplittableRandom random = Draw.CLOCK_ERROR.createRandom(activity.seed(), phone, 0);
    if (random.nextDouble() >= faults.wrongClocks()) {
      return 0;
    }
    double magnitude =
        Math.exp(
            random.nextDouble(Math.log(MIN_CLOCK_ERROR_MILLIS), Math.log(MAX_CLOCK_ERROR_MILLIS)));
    return (long) (random.nextBoolean() ? magnitude : -magnitude);
  }

  /** Returns when the phone's battery runs out, or {@link Integer#MAX_VALUE} if it never does. */
  public int getPowerLossSeconds(int phone) {
    SplittableRandom random = Draw.BATTERY.createRandom(activity.seed(), phone, 0);
    return random.nextDouble() < faults.deadBatteries()
        ? random.nextInt(schedule.getDurationSeconds())
        : Integer.MAX_VALUE;
  }

  private boolean isPowered(int phone, int timeSeconds) {
    int elapsedSeconds = timeSeconds - getPowerLossSeconds(phone);
    return elapsedSeconds < 0
        || elapsedSeconds
            >= Draw.BATTERY
                .createRandom(activity.seed(), phone, 1)
                .nextInt(MIN_OUTAGE_SECONDS, MAX_OUTAGE_SECONDS);
  }
}
