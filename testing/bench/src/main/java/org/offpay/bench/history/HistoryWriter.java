package org.offpay.bench.history;

import static org.offpay.bench.BenchmarkJson.MAPPER;

import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.plan.PaymentTable;
import org.offpay.bench.plan.Plan;
import org.offpay.bench.plan.UploadSchedule;
import org.offpay.bench.workload.PaymentKind;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.crypto.Sha256;

/** Writes a history as JSON Lines. Chunks are encoded in parallel, so lines are in any order. */
public final class HistoryWriter {
  /** In every history file, the timed run starts at this time. */
  public static final long LOAD_START_MICROS = TimeUnit.DAYS.toMicros(1);

  private static final int INDEXES_PER_CHUNK = 256;
  private static final ObjectWriter LINE_WRITER =
      MAPPER
          .writer()
          .withRootValueSeparator("\n")
          .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

  record DepositLine(String type, String wallet, long amount) {}

  record AllowanceLine(
      String type, String wallet, String allowanceId, long ceiling, long startUs, long endUs) {}

  record PaymentLine(
      String type,
      String paymentId,
      String payer,
      String allowanceId,
      long serial,
      String payee,
      long amount,
      PaymentKind kind) {}

  record UploadLine(
      String type,
      @Nullable String paymentId,
      boolean intact,
      int gateway,
      long startUs,
      long endUs,
      @Nullable Outcome outcome,
      @Nullable String verdictSha256,
      @Nullable Long acceptedUs,
      @Nullable Integer acceptingGateway,
      @Nullable Long decidedUs) {}

  record SendLine(String type, String paymentId, int gateway, long startUs) {}

  record RefusalLine(String type, int gateway, @Nullable Integer shard, long startUs, long endUs) {}

  record ReadLine(
      String type,
      String wallet,
      int gateway,
      long startUs,
      long endUs,
      long balance,
      long escrow) {}

  record SnapshotLine(String type, long startUs, long endUs, long balanceTotal, long escrowTotal) {}

  record FinalLine(String type, String wallet, long balance, long escrow) {}

  private final History history;
  private final Plan plan;
  private final long originMicros;
  private final long bankOriginMicros;
  private final IntUnaryOperator gatewayNumbers;
  private final OutputStream output;

  private HistoryWriter(
      History history,
      long originMicros,
      long bankClockOffsetMicros,
      IntUnaryOperator gatewayNumbers,
      OutputStream output) {
    this.gatewayNumbers = gatewayNumbers;
    bankOriginMicros = originMicros + bankClockOffsetMicros;
    this.history = history;
    this.plan = history.plan();
    this.originMicros = originMicros;
    this.output = output;
  }

  /**
   * Writes {@code history} with its times shifted to {@link #LOAD_START_MICROS}, and its gateway
   * indexes mapped by {@code gatewayNumbers}.
   */
  public static void writeFile(
      History history,
      long loadStartMicros,
      long bankClockOffsetMicros,
      IntUnaryOperator gatewayNumbers,
      Path file)
      throws IOException {
    try (OutputStream output = Files.newOutputStream(file)) {
      new HistoryWriter(
              history,
              loadStartMicros - LOAD_START_MICROS,
              bankClockOffsetMicros,
              gatewayNumbers,
              output)
          .writeAllLines();
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  private void writeAllLines() {
    writeLines(plan.activeWalletCount(), this::addDeposit);
    writeLines(plan.allowances().size(), this::addAllowance);
    writeLines(plan.payments().size(), this::addPayment);
    for (UploadLog log : history.uploadLogs()) {
      writeLines(
          log.getSchedule().getRequestCount(), (lines, request) -> addUploads(lines, log, request));
      List<UploadLog.Refusal> refusals = log.listRefusals();
      writeLines(refusals.size(), (lines, index) -> addRefusal(lines, refusals.get(index)));
      List<UploadLog.Send> sends = log.listSends();
      writeLines(sends.size(), (lines, index) -> addSends(lines, log, sends.get(index)));
    }
    List<BalanceRead> reads = new ArrayList<>(history.timedReads().listReads());
    reads.addAll(history.hangupReads());
    writeLines(reads.size(), (lines, index) -> addRead(lines, reads.get(index)));
    writeLines(history.snapshots().size(), this::addSnapshot);
    List<BalanceRead> finalReads = history.finalReads().listReads();
    writeLines(finalReads.size(), (lines, index) -> addFinal(lines, finalReads.get(index)));
  }

  private void writeLines(int indexCount, ObjIntConsumer<List<Record>> lineSource) {
    IntStream.rangeClosed(0, indexCount / INDEXES_PER_CHUNK)
        .parallel()
        .forEach(
            chunk -> {
              List<Record> lines = new ArrayList<>();
              int endIndex = Math.min(indexCount, (chunk + 1) * INDEXES_PER_CHUNK);
              for (int index = chunk * INDEXES_PER_CHUNK; index < endIndex; index++) {
                lineSource.accept(lines, index);
              }
              if (!lines.isEmpty()) {
                writeChunk(lines);
              }
            });
  }

  private void writeChunk(List<Record> lines) {
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    try (SequenceWriter writer = LINE_WRITER.writeValues(chunk)) {
      writer.writeAll(lines).flush();
      chunk.write('\n');
      synchronized (output) {
        chunk.writeTo(output);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void addDeposit(List<Record> lines, int wallet) {
    lines.add(new DepositLine("deposit", formatWallet(wallet), history.deposits()[wallet]));
  }

  private void addAllowance(List<Record> lines, int allowance) {
    if (history.allowances().isIssued(allowance)) {
      AllowanceLog.Issue issue = history.allowances().getIssue(allowance);
      lines.add(
          new AllowanceLine(
              "allowance",
              formatWallet(plan.allowances().getWallet(allowance)),
              issue.id().toString(),
              plan.allowances().getCeiling(allowance),
              issue.startMicros() - originMicros,
              issue.endMicros() - originMicros));
    }
  }

  private void addPayment(List<Record> lines, int payment) {
    PaymentTable payments = plan.payments();
    if (payments.getKind(payment).isIntact()) {
      AllowanceLog.Issue issue = history.allowances().getIssue(payments.getAllowance(payment));
      lines.add(
          new PaymentLine(
              "payment",
              formatPaymentId(payment),
              formatWallet(plan.getPayer(payment)),
              issue.id().toString(),
              issue.firstSerial() + payments.getSerialOffset(payment),
              formatWallet(payments.getPayee(payment)),
              payments.getAmount(payment),
              payments.getKind(payment)));
    }
  }

  private void addSends(List<Record> lines, UploadLog log, UploadLog.Send send) {
    UploadSchedule schedule = log.getSchedule();
    int endUpload = schedule.getEndUpload(send.request());
    for (int upload = schedule.getFirstUpload(send.request()); upload < endUpload; upload++) {
      int payment = schedule.getPayment(upload);
      if (plan.isExpiringPayment(payment)) {
        lines.add(
            new SendLine(
                "send",
                formatPaymentId(payment),
                gatewayNumbers.applyAsInt(send.gateway()),
                send.micros() - originMicros));
      }
    }
  }

  private void addUploads(List<Record> lines, UploadLog log, int request) {
    UploadSchedule schedule = log.getSchedule();
    int endUpload = schedule.getEndUpload(request);
    for (int upload = schedule.getFirstUpload(request); upload < endUpload; upload++) {
      int payment = schedule.getPayment(upload);
      int original = plan.payments().getOriginal(payment);
      List<UploadLog.Acceptance> acceptances = log.listAcceptances(request, upload);
      byte[] verdict = log.findVerdict(upload);
      Verdict decoded = verdict == null ? null : Verdict.decode(verdict);
      lines.add(
          new UploadLine(
              "upload",
              original == PaymentTable.NO_ORIGINAL ? null : formatPaymentId(original),
              original == payment,
              gatewayNumbers.applyAsInt(log.getGateway(upload)),
              log.getStartMicros(request) - originMicros,
              log.getEndMicros(upload) - originMicros,
              decoded == null ? null : decoded.outcome(),
              verdict == null ? null : HexFormat.of().formatHex(Sha256.computeDigest(verdict)),
              acceptances.isEmpty() ? null : acceptances.get(0).micros() - originMicros,
              acceptances.isEmpty()
                  ? null
                  : gatewayNumbers.applyAsInt(acceptances.get(0).gateway()),
              decoded == null || !decoded.isReceipt()
                  ? null
                  : decoded.decidedAtMillis() * HistoryClock.MICROS_PER_MILLI - bankOriginMicros));
    }
  }

  private void addRefusal(List<Record> lines, UploadLog.Refusal refusal) {
    long startMicros = refusal.second() * HistoryClock.MICROS_PER_SECOND - originMicros;
    lines.add(
        new RefusalLine(
            "refusal",
            gatewayNumbers.applyAsInt(refusal.gateway()),
            refusal.shard() == UploadLog.ANY_SHARD ? null : refusal.shard(),
            startMicros,
            startMicros + HistoryClock.MICROS_PER_SECOND));
  }

  private void addRead(List<Record> lines, BalanceRead read) {
    lines.add(
        new ReadLine(
            "read",
            formatWallet(read.wallet()),
            read.gateway() < 0 ? read.gateway() : gatewayNumbers.applyAsInt(read.gateway()),
            read.startMicros() - originMicros,
            read.endMicros() - originMicros,
            read.balance(),
            read.escrow()));
  }

  private void addSnapshot(List<Record> lines, int index) {
    SnapshotRead snapshot = history.snapshots().get(index);
    lines.add(
        new SnapshotLine(
            "snapshot",
            snapshot.startMicros() - originMicros,
            snapshot.endMicros() - originMicros,
            snapshot.balanceTotal(),
            snapshot.escrowTotal()));
  }

  private void addFinal(List<Record> lines, BalanceRead read) {
    lines.add(new FinalLine("final", formatWallet(read.wallet()), read.balance(), read.escrow()));
  }

  private String formatWallet(int wallet) {
    return history.getWalletId(wallet).toString();
  }

  private String formatPaymentId(int payment) {
    return history.packets().getPaymentId(payment).toString();
  }
}
