package org.offpay.cli.bank;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Currency;
import org.offpay.api.Validation;
import org.offpay.api.policy.Controls;
import org.offpay.api.policy.LimitProfile;
import org.offpay.cli.common.TextTable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options of {@code offpay bank policy} that change its {@link Controls}. */
final class ControlOptions {
  @Option(
      names = "--approval-threshold",
      paramLabel = "AMOUNT",
      description =
          "A larger deposit, withdrawal, transfer or chargeback needs a second person, or none. Two operators must request a rise.")
  private @Nullable String approvalThreshold;

  @Option(
      names = "--max-deposit",
      paramLabel = "AMOUNT",
      description = "The largest deposit, or none.")
  private @Nullable String maxDeposit;

  @Option(
      names = "--remove-profile",
      paramLabel = "NAME",
      description = "Its wallets get the profile named default.")
  private @Nullable String removedProfile;

  @ArgGroup(exclusive = false)
  private @Nullable ProfileOptions profile;

  static final class ProfileOptions {
    @Option(
        names = "--profile",
        required = true,
        paramLabel = "NAME",
        description =
            "The limit profile to add or change. 'default' applies to wallets without another.")
    private String name;

    @Option(
        names = "--profile-balance",
        paramLabel = "AMOUNT",
        description = "The most that deposits and transfers may bring a wallet to, or none.")
    private @Nullable String maxBalance;

    @Option(
        names = "--profile-escrow",
        paramLabel = "AMOUNT",
        description = "The most in all allowances, or none.")
    private @Nullable String maxEscrow;

    @Option(
        names = "--profile-payment",
        paramLabel = "AMOUNT",
        description = "The largest payment, or none.")
    private @Nullable String maxPayment;

    @Option(
        names = "--profile-daily-load",
        paramLabel = "AMOUNT",
        description = "The most that is loaded in 24 hours, or none.")
    private @Nullable String maxDailyLoad;
  }

  boolean isPresent() {
    return Stream.of(approvalThreshold, maxDeposit, removedProfile, profile)
        .anyMatch(Objects::nonNull);
  }

  Controls applyOptions(Controls current, Currency currency) {
    Map<String, LimitProfile> profiles = new TreeMap<>();
    current.profiles().forEach(existing -> profiles.put(existing.name(), existing));
    if (removedProfile != null) {
      Validation.check(
          profiles.remove(removedProfile.toLowerCase(Locale.ROOT)) != null,
          "--remove-profile must name one of " + profiles.keySet(),
          removedProfile);
    }
    if (profile != null) {
      String name = profile.name.toLowerCase(Locale.ROOT);
      LimitProfile old =
          profiles.getOrDefault(name, new LimitProfile(name, null, null, null, null));
      profiles.put(
          name,
          new LimitProfile(
              name,
              parseLimit(profile.maxBalance, old.maxBalance(), currency),
              parseLimit(profile.maxEscrow, old.maxEscrow(), currency),
              parseLimit(profile.maxPayment, old.maxPaymentAmount(), currency),
              parseLimit(profile.maxDailyLoad, old.maxDailyLoad(), currency)));
    }
    return new Controls(
        parseLimit(approvalThreshold, current.approvalThreshold(), currency),
        parseLimit(maxDeposit, current.maxDeposit(), currency),
        List.copyOf(profiles.values()));
  }

  static TextTable addRows(TextTable table, Controls controls, Currency currency) {
    table
        .addRow("Approval above", formatLimit(controls.approvalThreshold(), currency))
        .addRow("Max deposit", formatLimit(controls.maxDeposit(), currency));
    for (LimitProfile profile : controls.profiles()) {
      table.addRow(
          "Profile " + profile.name(),
          "balance %s, escrow %s, payment %s, daily load %s"
              .formatted(
                  formatLimit(profile.maxBalance(), currency),
                  formatLimit(profile.maxEscrow(), currency),
                  formatLimit(profile.maxPaymentAmount(), currency),
                  formatLimit(profile.maxDailyLoad(), currency)));
    }
    return table;
  }

  /** Returns {@code current} if the option is absent, and null for {@code none}. */
  static @Nullable Long parseLimit(
      @Nullable String text, @Nullable Long current, Currency currency) {
    if (text == null) {
      return current;
    }
    return text.equalsIgnoreCase("none") ? null : currency.parseAmount(text);
  }

  static String formatLimit(@Nullable Long limit, Currency currency) {
    return limit == null ? "none" : currency.formatAmount(limit);
  }
}
