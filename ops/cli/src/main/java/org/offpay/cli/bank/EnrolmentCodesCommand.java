package org.offpay.cli.bank;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvRow;
import org.offpay.api.CsvText;
import org.offpay.api.Problem;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.EnrolmentCode;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.cli.common.OutputOption;
import org.offpay.client.BankCalls;
import org.offpay.io.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates the enrolment codes of many wallets. */
@Command(
    name = "enrolment-codes",
    description = "Write a one-time enrolment code for each wallet of a CSV file.",
    footer =
        "%nColumn: wallet_reference. Others are ignored, so the file of import-wallets works too.")
final class EnrolmentCodesCommand extends BankApiCommand {
  @Parameters(paramLabel = "FILE", description = "A CSV file with a header row.")
  private Path inputFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "A new CSV file for the codes, readable by its owner only.")
  private Path outputFile;

  @Mixin private CodeLifetimeOption lifetime;

  @Mixin private PaddingOption padding;
  @Mixin private OutputOption output;

  private long refusedRowCount;

  private record Answer(String walletReference, BatchItem<EnrolmentCode> code) {}

  record Summary(long rowCount, long codeCount, long refusedRowCount) {}

  private static final class ReferenceFormat implements RowFormat<String> {
    private static final Column REFERENCE =
        Column.required("wallet_reference", "external_reference", "reference");

    @Override
    public List<Column> getColumns() {
      return List.of(REFERENCE);
    }

    @Override
    public Column getReferenceColumn() {
      return getColumns().get(0);
    }

    @Override
    public @Nullable Column getAmountColumn() {
      return null;
    }

    @Override
    public String parseRow(CsvRow row, long amount) {
      return row.getIdentifier(REFERENCE);
    }

    @Override
    public String describeKey(String row) {
      return "wallet '" + row + "'";
    }
  }

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    if (Files.exists(outputFile)) {
      throw new IllegalArgumentException("--output " + outputFile + " already exists");
    }
    try (InputCopy input = InputCopy.create(inputFile)) {
      processCopy(bank, input);
    }
  }

  private void processCopy(BankSession bank, InputCopy input) throws IOException {
    ImportFile<String> file =
        new ImportFile<>(
            input,
            padding.getRule(),
            new ReferenceFormat(),
            bank.getCurrency(),
            bank.getCurrency()::parseAmount);
    ImportFileCheck<String> check =
        new ImportFileCheck<>(file, /* allowsSharedReferences= */ false, this::printNotice);
    check.checkRows();
    if (check.getErrorCount() > 0) {
      throw new IllegalArgumentException(
          "no code was created, because of the errors above in " + inputFile);
    }
    writeCodes(bank, file);
    Summary summary =
        new Summary(check.getRowCount(), check.getRowCount() - refusedRowCount, refusedRowCount);
    output.printResult(
        summary,
        "Wrote %d codes to %s. Whoever holds a code can take over its wallet."
            .formatted(summary.codeCount(), outputFile));
    if (refusedRowCount > 0) {
      throw new IllegalStateException(refusedRowCount + " of the rows got no code");
    }
  }

  /** Renames a temporary file, which only its owner can read, so the output is whole or absent. */
  private void writeCodes(BankSession bank, ImportFile<String> file) throws IOException {
    Path directory = requireNonNull(outputFile.toAbsolutePath().getParent());
    DurableFiles.createDirectories(directory);
    Path partialFile = Files.createTempFile(directory, outputFile.getFileName() + ".", ".partial");
    URI origin = bank.gateways().getWebWalletUrl();
    try {
      try (Writer writer = Files.newBufferedWriter(partialFile)) {
        writer.write("wallet_reference,wallet,code,link,expires_at" + CsvText.LINE_END);
        file.processValidRows(
            references -> createCodes(bank, references),
            (answer, lineNumber) -> writeAnswer(writer, origin, answer, lineNumber));
      }
      DurableFiles.sync(partialFile);
      Files.move(partialFile, outputFile);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private List<Answer> createCodes(BankSession bank, List<String> references) throws IOException {
    List<BatchItem<EnrolmentCode>> codes =
        bank.executeBatch(
            BankCalls.createEnrolmentCodes(
                ReferenceSpellings.findWalletReferences(bank, references), lifetime.getMillis()));
    return IntStream.range(0, codes.size())
        .mapToObj(index -> new Answer(references.get(index), codes.get(index)))
        .toList();
  }

  private void writeAnswer(Writer writer, URI origin, Answer answer, long lineNumber) {
    Problem refusal = answer.code().problem();
    if (refusal != null) {
      refusedRowCount++;
      printNotice(ImportProgress.describeRefusal(refusal, lineNumber));
      return;
    }
    EnrolmentCode code = answer.code().requireResult();
    try {
      writer.write(
          String.join(
              ",",
              CsvText.quoteText(answer.walletReference()),
              code.wallet().toString(),
              code.code(),
              WebWalletLinks.createEnrolmentLink(origin, code.code()).toString(),
              Instant.ofEpochMilli(code.expiresAtMillis()) + CsvText.LINE_END));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
