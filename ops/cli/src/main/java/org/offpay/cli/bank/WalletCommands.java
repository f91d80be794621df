package org.offpay.cli.bank;

import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.EnrolmentCode;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.Lookup;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.bank.WalletSettings;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.AllowancePage.AllowanceUsage;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that create a wallet, show it and control its key. */
final class WalletCommands {
  private WalletCommands() {}

  @Command(name = "register", description = "Register a wallet and print a code to enrol a phone.")
  static final class Register extends BankApiCommand {
    @Parameters(paramLabel = "REFERENCE", description = "The bank's unique name for the wallet.")
    private String externalReference;

    @Option(names = "--name", paramLabel = "NAME", description = "The name that payers see.")
    private @Nullable String displayName;

    @Option(
        names = "--former-wallet",
        paramLabel = "ID",
        description = "The wallet's id before a restore, or 'new'.")
    private String formerWallet = "";

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      WalletId wallet =
          bank.execute(
                  BankCalls.registerWallet(
                      new Registration(
                          externalReference,
                          displayName,
                          null,
                          WalletImportFormat.parseFormerWallet(formerWallet))))
              .wallet();
      // A code would hand an enrolled customer's wallet to whoever reused the reference.
      Lookup lookup = new Lookup(externalReference, externalReference);
      if (bank.execute(BankCalls.lookUpBatch(List.of(lookup))).get(0).requireResult().keyVersion()
          > 0) {
        throw new IllegalArgumentException(
            "'%s' is wallet %s, which is already enrolled; to move it to another phone, use replace-key, or add a second phone with device add"
                .formatted(externalReference, wallet));
      }
      printCode(bank, wallet, null, null, output);
    }
  }

  @Command(
      name = "enrolment-code",
      description = "Print a one-time code to enrol a wallet that has no phone.")
  static final class CreateCode extends BankApiCommand {
    @Parameters(paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
    private String wallet;

    @Mixin private CodeLifetimeOption lifetime;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      printCode(bank, bank.resolveWallet(wallet).wallet(), lifetime.getMillis(), null, output);
    }
  }

  @Command(
      name = "replace-key",
      description = "Lock out a wallet's phone at once, and print a code to enrol another.")
  static final class ReplaceKey extends BankApiCommand {
    @Parameters(paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
    private String wallet;

    @Option(
        names = "--replaced-version",
        paramLabel = "N",
        description =
            "Repeat a lockout that a restore lost, keeping its code. N is the version that it printed.")
    private @Nullable Integer replacedVersion;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      WalletDetails details = bank.resolveWallet(wallet);
      if (replacedVersion != null) {
        WalletDetails result =
            bank.execute(
                BankCalls.replaceKey(details.wallet(), new KeyReplacement(replacedVersion, null)));
        output.printResult(result, Show.formatDetails(bank, result));
        return;
      }
      Integer version = tryRemoveAboveLostVersions(bank, details);
      if (version == null) {
        removeKey(bank, details);
        version = details.keyVersion();
      }
      printCode(bank, details.wallet(), null, version, output);
    }

    /**
     * Outranks every key change and enrolment code that a restore has lost. A shard accepts a
     * future version only in its recovery period, and answers while other shards are down. The
     * version follows the time, so that it also exceeds a lost removal of this kind. Returns the
     * replaced version, or null if the shard refuses.
     */
    private static @Nullable Integer tryRemoveAboveLostVersions(
        BankSession bank, WalletDetails details) throws IOException {
      long version =
          Math.max(
              details.keyVersion() + 1L,
              KeyReplacement.computeVersionFloor(System.currentTimeMillis()));
      if (version >= Integer.MAX_VALUE - 1) {
        return null;
      }
      try {
        bank.execute(
            BankCalls.replaceKey(details.wallet(), new KeyReplacement((int) version, null)));
        return (int) version;
      } catch (ApiException e) {
        if (!e.hasCode(ErrorCode.STALE_KEY_VERSION)) {
          throw e;
        }
        return null;
      }
    }

    private static void removeKey(BankSession bank, WalletDetails details) throws IOException {
      int version = details.keyVersion();
      try {
        bank.execute(BankCalls.replaceKey(details.wallet(), new KeyReplacement(version, null)));
      } catch (ApiException e) {
        if (Stream.of(
                ErrorCode.STALE_KEY_VERSION, ErrorCode.UNKNOWN_WALLET, ErrorCode.REFERENCE_CONFLICT)
            .noneMatch(e::hasCode)) {
          throw e;
        }
        // The refusal may be that of an equal request that was cancelled, or preceded this version.
        KeyReplacement distinct = new KeyReplacement(version, null, UUID.randomUUID().toString());
        bank.execute(BankCalls.replaceKey(details.wallet(), distinct));
      }
    }
  }

  @Command(name = "show", description = "Show a wallet, its balance and its allowances.")
  static final class Show extends BankApiCommand {
    @Parameters(paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
    private String wallet;

    @Mixin private OutputOption output;

    record Result(
        WalletDetails details, WalletSettings settings, List<AllowanceUsage> allowances) {}

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      WalletDetails details = bank.resolveWallet(wallet);
      List<AllowanceUsage> allowances = new ArrayList<>();
      for (Long serial = 0L; serial != null; ) {
        AllowancePage page = bank.execute(BankCalls.listAllowances(details.wallet(), serial));
        allowances.addAll(page.allowances());
        serial = page.nextSerial();
      }
      WalletSettings settings = bank.execute(BankCalls.getWalletSettings(details.wallet()));
      output.printResult(
          new Result(details, settings, allowances),
          formatDetails(bank, details)
                  .addRow("Limit profile", settings.limitProfile())
                  .addRow(
                      "Sales",
                      settings.salesBlocked() || settings.closedAtMillis() != null
                          ? "blocked"
                          : "allowed")
                  .addRow("Account", AccountCommands.describeLifecycle(settings))
              + (allowances.isEmpty() ? "" : "\n" + formatAllowances(bank, allowances)));
    }

    private static TextTable formatDetails(BankSession bank, WalletDetails details) {
      Balance funds = details.funds();
      return new TextTable("Wallet", details.wallet().toString())
          .addRow("Reference", details.externalReference())
          .addRow("Name", details.displayName())
          .addRow("Status", ApiJson.formatEnum(details.status()))
          .addRow("Key", details.publicKey() == null ? "none" : "version " + details.keyVersion())
          .addRow(
              "Balance",
              bank.formatAmount(funds.balance())
                  + (funds.lowerBound() ? " or more (a shard is unreachable)" : ""))
          .addRow("Escrow", bank.formatAmount(funds.escrow()));
    }

    private static TextTable formatAllowances(BankSession bank, List<AllowanceUsage> allowances) {
      TextTable table =
          new TextTable("SERIALS", "CEILING", "SPENT", "EXPIRES", "UPLOAD DEADLINE", "ESCROW");
      for (AllowanceUsage usage : allowances) {
        IssuedAllowance terms = usage.allowance();
        table.addRow(
            terms.firstSerial() + "-" + (terms.firstSerial() + terms.serialCount() - 1),
            bank.formatAmount(terms.ceiling()),
            bank.formatAmount(usage.spent()),
            Instant.ofEpochMilli(terms.expiresAtMillis()),
            Instant.ofEpochMilli(terms.uploadDeadlineMillis()),
            usage.released() ? "released" : "held");
      }
      return table;
    }
  }

  private static void printCode(
      BankSession bank,
      WalletId wallet,
      @Nullable Long lifetimeMillis,
      @Nullable Integer replacedVersion,
      OutputOption output)
      throws IOException {
    EnrolmentCode code = bank.execute(BankCalls.createEnrolmentCode(wallet, lifetimeMillis));
    URI link = WebWalletLinks.createEnrolmentLink(bank.gateways().getWebWalletUrl(), code.code());

    record Result(
        WalletId wallet,
        String code,
        URI link,
        long expiresAtMillis,
        @Nullable Integer replacedVersion) {}
    TextTable table =
        new TextTable("Wallet", wallet.toString())
            .addRow("Enrolment code", code.code())
            .addRow("Web wallet link", link)
            .addRow("Valid until", Instant.ofEpochMilli(code.expiresAtMillis()));
    if (replacedVersion != null) {
      table.addRow("Replaced version", replacedVersion);
    }
    output.printResult(
        new Result(wallet, code.code(), link, code.expiresAtMillis(), replacedVersion), table);
  }
}
