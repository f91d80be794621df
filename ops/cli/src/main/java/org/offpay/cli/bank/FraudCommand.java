package org.offpay.cli.bank;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiJson;
import org.offpay.api.Validation;
import org.offpay.api.fraud.Compensation;
import org.offpay.api.fraud.FraudProof;
import org.offpay.api.fraud.FraudProofPage;
import org.offpay.api.wallet.BankInfo;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.client.PublicCalls;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.Sha256;
import org.offpay.protocol.encoding.ByteText;
import org.offpay.protocol.keys.BankKeys;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Lists and verifies fraud proofs, and compensates the payees. */
@Command(
    name = "fraud",
    description = "Handle double spends and overspends.",
    subcommands = {
      FraudCommand.ListProofs.class,
      FraudCommand.Verify.class,
      FraudCommand.Compensate.class
    })
final class FraudCommand {
  private static final int FORMAT_VERSION = 1;

  /** Proofs with the bank's public keys: all that a third party needs to check them. */
  record ProofFile(int formatVersion, BankInfo bank, List<FraudProof> proofs) {
    ProofFile {
      Protocol.requireRange("format_version", formatVersion, FORMAT_VERSION, FORMAT_VERSION);
      Validation.require("bank", bank);
      Validation.require("proofs", proofs);
    }
  }

  @Command(name = "list", description = "List the proofs. With --json, as a file for 'verify'.")
  static final class ListProofs extends BankApiCommand {
    @Parameters(arity = "0..1", paramLabel = "PAYER", description = "Only this wallet's proofs.")
    private @Nullable String payerText;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      List<FraudProof> proofs =
          readProofs(
              bank,
              payerText == null ? null : bank.resolveWallet(payerText).wallet(),
              /* hasOtherPayments= */ true);
      try (ApiClient publicClient = bank.gateways().createPublicClient()) {
        ProofFile file =
            new ProofFile(FORMAT_VERSION, publicClient.execute(PublicCalls.getKeys()), proofs);
        output.printResult(file, formatProofs(file, findDefects(file, bank.gateways().bankId())));
      }
    }

    private static List<FraudProof> readProofs(
        BankSession bank, @Nullable WalletId payer, boolean hasOtherPayments) throws IOException {
      Predicate<WalletId> isSelected = wallet -> payer == null || payer.equals(wallet);
      List<FraudProof> proofs = new ArrayList<>();
      // The overspends of one allowance repeat up to 4,096 settled payments.
      Map<List<SignedPayment>, List<SignedPayment>> sharedLists = new HashMap<>();
      FraudProofPage page = new FraudProofPage(List.of(), payer, 0);
      do {
        page =
            bank.execute(
                BankCalls.listFraudProofs(page.nextWallet(), page.nextSerial(), hasOtherPayments));
        page.proofs().stream()
            .filter(proof -> isSelected.test(proof.rejectedPayment().payment().payer()))
            .forEach(
                proof ->
                    proofs.add(
                        new FraudProof(
                            proof.outcome(),
                            proof.timeMillis(),
                            proof.allowance(),
                            proof.rejectedPayment(),
                            sharedLists.computeIfAbsent(proof.otherPayments(), list -> list))));
      } while (page.nextWallet() != null && isSelected.test(page.nextWallet()));
      return proofs;
    }
  }

  @Command(name = "verify", description = "Verify a file of proofs. It needs no cluster.")
  static final class Verify implements Callable<Integer> {
    @Spec private CommandSpec command;

    @Parameters(paramLabel = "FILE", description = "The output of 'list --json'.")
    private Path path;

    @Option(
        names = "--bank-id",
        required = true,
        paramLabel = "ID",
        description = "The id of the bank that must have issued the allowances.")
    private String bankId;

    @Override
    public Integer call() throws IOException {
      ProofFile file = ApiJson.readRequest(Files.readAllBytes(path), ProofFile.class);
      List<Optional<String>> defects = findDefects(file, BankId.parse(bankId));
      command.commandLine().getOut().println(formatProofs(file, defects));
      return defects.stream().allMatch(Optional::isEmpty) ? 0 : 1;
    }
  }

  @Command(
      name = "compensate",
      description = "Pay the payee of a rejected payment from the guarantee wallet, once.")
  static final class Compensate extends BankApiCommand {
    @Parameters(
        paramLabel = "PAYMENT",
        description = "The id of a listed payment, or the payee's signed payment in hexadecimal.")
    private String paymentText;

    @Option(
        names = "--max-amount",
        paramLabel = "AMOUNT",
        description =
            "Pay no more. After a restore, the amount of the compensation that is repeated.")
    private @Nullable String maxAmount;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      Compensation paid =
          bank.execute(
              BankCalls.compensatePayee(
                  resolvePayment(bank),
                  "claim-" + UUID.randomUUID(),
                  maxAmount == null
                      ? null
                      : bank.requireConfirmedCurrency().parseAmount(maxAmount)));
      output.printResult(
          paid,
          "%s %s to wallet %s"
              .formatted(
                  paid.repeated() ? "Already paid" : "Paid",
                  bank.formatAmount(paid.amount()),
                  paid.payee()));
    }

    private SignedPayment resolvePayment(BankSession bank) throws IOException {
      byte[] bytes = ByteText.decodeHex("PAYMENT", paymentText);
      if (bytes.length != Sha256.LENGTH) {
        return SignedPayment.decode(bytes);
      }
      return Stream.concat(
              ListProofs.readProofs(bank, null, /* hasOtherPayments= */ false).stream()
                  .map(FraudProof::rejectedPayment),
              bank.readClaims().stream().flatMap(claim -> Stream.ofNullable(claim.signedPayment())))
          .filter(signed -> signed.payment().computeId().equals(new PaymentId(bytes)))
          .findFirst()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "no proof lists payment "
                          + paymentText
                          + "; pass the payee's signed payment"));
    }
  }

  private static List<Optional<String>> findDefects(ProofFile file, BankId bankId) {
    CryptoProvider crypto = PortableCryptoProvider.INSTANCE;
    BankKeys keys = file.bank().verifyKeys(crypto, bankId);
    Set<SignedPayment> verifiedPayments = new HashSet<>();
    Map<AllowanceId, List<SignedPayment>> settledPayments = new HashMap<>();
    List<Optional<String>> defects = new ArrayList<>();
    for (FraudProof proof : file.proofs()) {
      defects.add(
          completeOverspend(proof, settledPayments).findDefect(crypto, keys, verifiedPayments));
    }
    return defects;
  }

  /** Only the first overspends of an allowance list the payments that spent its ceiling. */
  private static FraudProof completeOverspend(
      FraudProof proof, Map<AllowanceId, List<SignedPayment>> settledPayments) {
    if (proof.outcome() != Outcome.OVERSPEND) {
      return proof;
    }
    List<SignedPayment> first =
        settledPayments.computeIfAbsent(
            proof.allowance().allowance().id(), id -> proof.otherPayments());
    return proof.otherPayments().isEmpty()
        ? new FraudProof(
            proof.outcome(),
            proof.timeMillis(),
            proof.allowance(),
            proof.rejectedPayment(),
            first.stream().filter(other -> !other.equals(proof.rejectedPayment())).toList())
        : proof;
  }

  private static String formatProofs(ProofFile file, List<Optional<String>> defects) {
    TextTable table =
        new TextTable("PAYER", "SERIAL", "OUTCOME", "PAYEE", "AMOUNT", "REJECTED PAYMENT", "PROOF");
    for (int index = 0; index < defects.size(); index++) {
      FraudProof proof = file.proofs().get(index);
      Payment payment = proof.rejectedPayment().payment();
      table.addRow(
          payment.payer(),
          payment.serial(),
          ApiJson.formatEnum(proof.outcome()),
          payment.payee().wallet(),
          file.bank().currency().formatAmount(payment.amount()),
          payment.computeId(),
          defects.get(index).map(defect -> "INVALID: " + defect).orElse("valid"));
    }
    return table + "Proofs of bank " + file.bank().bankId() + ": " + defects.size();
  }
}
