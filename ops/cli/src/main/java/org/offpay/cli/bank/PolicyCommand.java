package org.offpay.cli.bank;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.Currency;
import org.offpay.api.Validation;
import org.offpay.api.policy.AllowanceLimits;
import org.offpay.api.policy.Guarantee;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.Range;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.cli.common.DurationText;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows the policy, after changing the fields that options name. */
@Command(
    name = "policy",
    description = "Show or change the limits. Issued allowances keep their terms.",
    footer =
        "%nA RANGE is MIN,DEFAULT,MAX or one value for all three. Durations end in d, h, m, s or ms.")
final class PolicyCommand extends BankApiCommand {
  @Option(names = "--max-ceiling", paramLabel = "AMOUNT", description = "The largest allowance.")
  private @Nullable String maxCeiling;

  @Option(names = "--max-payment", paramLabel = "AMOUNT", description = "The largest payment.")
  private @Nullable String maxPayment;

  @Option(
      names = "--max-escrow",
      paramLabel = "AMOUNT",
      description = "The most in all allowances of one wallet, or none.")
  private @Nullable String maxEscrow;

  @Option(names = "--serials", paramLabel = "RANGE", description = "Payments per allowance.")
  private @Nullable String serials;

  @Option(names = "--lifetime", paramLabel = "RANGE", description = "From issue to expiry.")
  private @Nullable String lifetime;

  @Option(names = "--grace", paramLabel = "RANGE", description = "From expiry to upload deadline.")
  private @Nullable String grace;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      converter = DurationText.class,
      description = "From upload deadline to deletion of the records.")
  private @Nullable Long retentionMillis;

  @Option(
      names = "--expiry-margin",
      paramLabel = "DURATION",
      converter = DurationText.class,
      description = "From upload deadline to the return of escrow, for issued allowances too.")
  private @Nullable Long expiryMarginMillis;

  @Option(
      names = "--currency",
      paramLabel = "CODE",
      description = "An ISO 4217 code. Set it before the first deposit.")
  private @Nullable String currencyCode;

  @Option(
      names = "--minor-unit-digits",
      paramLabel = "N",
      description = "Decimals of the currency; required with --currency.")
  private @Nullable Integer minorUnitDigits;

  @Option(
      names = "--sealing-tickets",
      negatable = true,
      description =
          "Issue sealing tickets with allowances. Sellers need wallets of 0.5.0 or later.")
  private @Nullable Boolean sealingTickets;

  @Option(
      names = "--former-version",
      paramLabel = "N",
      description = "Repeat a change that a restore lost. N is the version that it printed.")
  private @Nullable Long formerVersion;

  @ArgGroup(exclusive = false)
  private @Nullable GuaranteeOptions guarantee;

  @Mixin private ControlOptions controls;
  @Mixin private OutputOption output;

  static final class GuaranteeOptions {
    @Option(
        names = "--guarantee-wallet",
        required = true,
        paramLabel = "WALLET",
        description = "Pays compensation. It cannot be changed later.")
    private String wallet;

    @Option(
        names = "--allowance-cap",
        required = true,
        paramLabel = "AMOUNT",
        description = "The most compensation for one allowance.")
    private String allowanceCap;

    @Option(
        names = "--payee-cap",
        required = true,
        paramLabel = "AMOUNT",
        description = "The most compensation for one payee.")
    private String payeeCap;
  }

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    Policy changed = applyOptions(bank, bank.policy().policy());
    VersionedPolicy result =
        (formerVersion == null || isFormerConfirmation(bank, formerVersion))
            ? applyNewChange(bank, changed)
            : bank.execute(BankCalls.updatePolicy(formerVersion - 1, changed));
    output.printResult(result, formatPolicy(result));
  }

  /**
   * Only a restored cluster prints such a version, and its confirmation outranked no lost update.
   */
  private boolean isFormerConfirmation(BankSession bank, long version) {
    return version > Integer.MAX_VALUE && !bank.hasConfirmedCurrency() && !hasLimitOptions();
  }

  private VersionedPolicy applyNewChange(BankSession bank, Policy changed) throws IOException {
    VersionedPolicy result = bank.policy();
    if (currencyCode != null && !bank.hasConfirmedCurrency()) {
      result =
          bank.execute(
              BankCalls.updatePolicy(new VersionedPolicy(result.version(), changed, true)));
    }
    // After a restore, even the backup's value must be stored, to outrank a lost update.
    if (!changed.equals(result.policy())
        || (hasLimitOptions() && RecoveryItems.isRecovering(bank))) {
      result = bank.execute(BankCalls.updatePolicy(result.version(), changed));
    }
    return result;
  }

  private boolean hasAmountOptions() {
    return controls.isPresent()
        || Stream.of(maxCeiling, maxPayment, maxEscrow, guarantee).anyMatch(Objects::nonNull);
  }

  private boolean hasLimitOptions() {
    return hasAmountOptions()
        || Stream.of(serials, lifetime, grace, retentionMillis, expiryMarginMillis, sealingTickets)
            .anyMatch(Objects::nonNull);
  }

  private Policy applyOptions(BankSession bank, Policy policy) throws IOException {
    Currency currency =
        currencyCode == null && minorUnitDigits == null
            ? (hasAmountOptions() ? bank.requireConfirmedCurrency() : policy.currency())
            : new Currency(
                Validation.require("--currency", currencyCode).toUpperCase(Locale.ROOT),
                Validation.require("--minor-unit-digits", minorUnitDigits));
    AllowanceLimits limits = policy.allowanceLimits();
    DurationText durations = new DurationText();
    return new Policy(
        currency,
        new AllowanceLimits(
            maxCeiling == null ? limits.maxCeiling() : currency.parseAmount(maxCeiling),
            maxPayment == null ? limits.maxPaymentAmount() : currency.parseAmount(maxPayment),
            serials == null
                ? limits.serialCount()
                : parseRange("--serials", serials, Long::parseLong),
            lifetime == null
                ? limits.lifetimeMillis()
                : parseRange("--lifetime", lifetime, durations::convert),
            grace == null ? limits.graceMillis() : parseRange("--grace", grace, durations::convert),
            ControlOptions.parseLimit(maxEscrow, limits.maxEscrow(), currency)),
        requireNonNullElse(retentionMillis, policy.retentionMillis()),
        guarantee == null
            ? policy.guarantee()
            : new Guarantee(
                bank.resolveWallet(guarantee.wallet).wallet(),
                currency.parseAmount(guarantee.allowanceCap),
                currency.parseAmount(guarantee.payeeCap)),
        sealingTickets == null ? policy.sealingTickets() : sealingTickets,
        expiryMarginMillis == null ? policy.expiryMarginMillis() : expiryMarginMillis,
        controls.isPresent()
            ? controls.applyOptions(policy.getEffectiveControls(), currency)
            : policy.controls());
  }

  private static Range parseRange(String option, String text, ToLongFunction<String> parser) {
    try {
      long[] values =
          Arrays.stream(text.split(",", -1)).map(String::strip).mapToLong(parser).toArray();
      Validation.check(
          values.length == 1 || values.length == 3, "expected one value or MIN,DEFAULT,MAX", text);
      return new Range(values[0], values[values.length / 2], values[values.length - 1]);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException("invalid " + option + ": " + e.getMessage(), e);
    }
  }

  private static TextTable formatPolicy(VersionedPolicy versioned) {
    Policy policy = versioned.policy();
    Currency currency = policy.currency();
    AllowanceLimits limits = policy.allowanceLimits();
    Guarantee guarantee = policy.guarantee();
    TextTable table =
        new TextTable("Version", String.valueOf(versioned.version()))
            .addRow("Max ceiling", currency.formatAmount(limits.maxCeiling()))
            .addRow("Max payment", currency.formatAmount(limits.maxPaymentAmount()))
            .addRow("Max escrow", ControlOptions.formatLimit(limits.maxEscrow(), currency))
            .addRow("Serials", formatRange(limits.serialCount(), String::valueOf))
            .addRow("Lifetime", formatRange(limits.lifetimeMillis(), DurationText::formatMillis))
            .addRow("Grace", formatRange(limits.graceMillis(), DurationText::formatMillis))
            .addRow(
                "Expiry margin", DurationText.formatMillis(policy.getEffectiveExpiryMarginMillis()))
            .addRow("Sealing tickets", policy.hasSealingTickets() ? "on" : "off")
            .addRow("Retention", DurationText.formatMillis(policy.retentionMillis()))
            .addRow(
                "Guarantee",
                guarantee == null
                    ? "none"
                    : "wallet %s, up to %s an allowance and %s a payee"
                        .formatted(
                            guarantee.wallet(),
                            currency.formatAmount(guarantee.allowanceCap()),
                            currency.formatAmount(guarantee.payeeCap())));
    return ControlOptions.addRows(table, policy.getEffectiveControls(), currency);
  }

  private static String formatRange(Range range, LongFunction<String> formatter) {
    return "%s (%s to %s)"
        .formatted(
            formatter.apply(range.defaultValue()),
            formatter.apply(range.min()),
            formatter.apply(range.max()));
  }
}
