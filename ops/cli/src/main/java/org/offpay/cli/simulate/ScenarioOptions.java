package org.offpay.cli.simulate;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.cli.common.DurationText;
import org.offpay.relay.routing.Forwarding;
import org.offpay.relay.routing.Routing;
import org.offpay.simulator.schedule.Activity;
import org.offpay.simulator.schedule.Faults;
import org.offpay.simulator.schedule.Festival;
import org.offpay.simulator.schedule.Scenario;
import org.offpay.simulator.schedule.Schedule;
import org.offpay.simulator.schedule.Trace;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that determine a run. All partitions of a run must have the same values. */
final class ScenarioOptions {
  private static final int DEFAULT_PHONE_COUNT = 2_000;
  private static final Duration DEFAULT_DURATION = Duration.ofDays(3);

  @Option(
      names = "--phones",
      paramLabel = "COUNT",
      description = "Phones at the generated festival (default: " + DEFAULT_PHONE_COUNT + ").")
  private @Nullable Integer phoneCount;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationText.class,
      description = "Simulated time until coverage returns, such as 6h (default: 3d).")
  private @Nullable Long durationMillis;

  @Option(
      names = "--contacts",
      paramLabel = "FILE",
      description =
          "Replace the festival by 't i j' or 'time CONN a b up|down' lines, plain or gzip.")
  private @Nullable Path contactFile;

  @Option(
      names = "--seed",
      paramLabel = "NUMBER",
      description = "The random seed (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--payments-per-day",
      paramLabel = "MEAN",
      description = "For each visitor (default: ${DEFAULT-VALUE}).")
  private double paymentsPerDay = 2;

  @Option(
      names = "--coverage",
      paramLabel = "FRACTION",
      description =
          "How often the edge has a signal; 0 is a total outage (default: ${DEFAULT-VALUE}).")
  private double coverageProbability = 0.3;

  @Option(
      names = "--misbehaving-relays",
      paramLabel = "FRACTION",
      description = "Visitors who drop, damage or flood (default: ${DEFAULT-VALUE}).")
  private double misbehavingRelays = 0.003;

  @Option(
      names = "--cloned-wallets",
      paramLabel = "FRACTION",
      description = "Visitors who use each serial twice (default: ${DEFAULT-VALUE}).")
  private double clonedWallets = 0.002;

  @Option(
      names = "--killed-steps",
      paramLabel = "FRACTION",
      description = "Payment steps during which the app is killed (default: ${DEFAULT-VALUE}).")
  private double killedSteps = 0.002;

  @Option(
      names = "--dead-batteries",
      paramLabel = "FRACTION",
      description = "Phones that are off for 2 to 12 hours (default: ${DEFAULT-VALUE}).")
  private double deadBatteries = 0.1;

  @Option(
      names = "--wrong-clocks",
      paramLabel = "FRACTION",
      description = "Clocks that are off by a minute to a year (default: ${DEFAULT-VALUE}).")
  private double wrongClocks = 0.02;

  @Option(
      names = "--routing",
      paramLabel = "RULE",
      converter = ForwardingConverter.class,
      description = "gradient (default), spray-and-wait, epidemic or direct.")
  private Forwarding forwarding = Routing.DEFAULT.forwarding();

  @Option(
      names = "--copy-budget",
      paramLabel = "COUNT",
      description =
          "Phones that each of payer and payee spreads a packet to (default: ${DEFAULT-VALUE}).")
  private int copyBudget = Routing.DEFAULT.copyBudget();

  @Option(
      names = "--budget-renewal",
      paramLabel = "DURATION",
      converter = DurationText.class,
      description = "How often an undecided packet gets a new copy budget (default: 2h).")
  private long renewalMillis = Routing.DEFAULT.renewalInterval().toMillis();

  @Option(
      names = "--verdict-gossip",
      paramLabel = "DURATION",
      converter = DurationText.class,
      description = "How long a verdict goes to every peer (default: 1d for epidemic, else 1h).")
  private @Nullable Long gossipMillis;

  @Option(
      names = "--no-deny-list",
      description =
          "Phones do not fetch the deny list, for a comparison of the loss to cloned wallets.")
  private boolean omitsDenyList;

  Scenario createScenario() throws IOException {
    Activity activity = new Activity(seed, paymentsPerDay, coverageProbability);
    Faults faults =
        new Faults(misbehavingRelays, clonedWallets, killedSteps, deadBatteries, wrongClocks);
    Routing preset = forwarding == Forwarding.EPIDEMIC ? Routing.EPIDEMIC : Routing.DEFAULT;
    Routing routing =
        new Routing(
            forwarding,
            copyBudget,
            Duration.ofMillis(renewalMillis),
            gossipMillis == null ? preset.gossipDuration() : Duration.ofMillis(gossipMillis));
    return new Scenario(createSchedule(activity), activity, faults, routing, !omitsDenyList);
  }

  private Schedule createSchedule(Activity activity) throws IOException {
    if (contactFile == null) {
      return new Festival(
          phoneCount == null ? DEFAULT_PHONE_COUNT : phoneCount,
          durationMillis == null ? DEFAULT_DURATION : Duration.ofMillis(durationMillis),
          activity);
    }
    if (phoneCount != null || durationMillis != null) {
      throw new IllegalArgumentException(
          "--phones and --duration cannot be combined with --contacts, which determines both");
    }
    return Trace.readFile(contactFile, activity);
  }

  /** Accepts a rule's name in any letter case, with hyphens or underscores. */
  static final class ForwardingConverter implements ITypeConverter<Forwarding> {
    @Override
    public Forwarding convert(String text) {
      return Stream.of(Forwarding.values())
          .filter(rule -> rule.name().equalsIgnoreCase(text.replace('-', '_')))
          .findFirst()
          .orElseThrow(
              () ->
                  new TypeConversionException(
                      "'" + text + "' must be gradient, spray-and-wait, epidemic or direct"));
    }
  }
}
