package org.offpay.node.warmup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.LogEntryEncoder;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.storage.ShardStore;
import org.offpay.storage.StoreLimits;
import org.offpay.storage.engine.DatabaseEnvironment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles payments on a throwaway ledger, so that the JIT has compiled the apply, flush and read
 * paths before the node reports ready.
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final int PAYER_COUNT = 500;
  private static final int SERIAL_COUNT = 70;

  private static final int COPY_INTERVAL = 5;

  private WarmUp() {}

  /**
   * Runs beside the start of the replicas, because other nodes may be waiting for those. Never
   * fails.
   */
  public static CompletableFuture<Void> startInBackground(
      DatabaseEnvironment environment, Path directory, LoopbackQueries queries) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            LOGGER.info(
                "Warmed up with {} payments", settlePayments(environment, directory, queries));
          } catch (IOException | RuntimeException e) {
            LOGGER.warn("Warm-up failed, so the first payments will be slow", e);
          }
        },
        task -> new Thread(task, "warm-up").start());
  }

  /** Uses and deletes {@code directory}, and returns the number of settled payments. */
  static long settlePayments(
      DatabaseEnvironment environment, Path directory, LoopbackQueries queries) throws IOException {
    try (ShardStore store = ShardStore.createEmpty(environment, StoreLimits.DEFAULT, directory)) {
      Ledger ledger = Ledger.open(0, 1, store.getRows(), store.getArchive());
      List<SyntheticPayer> payers = createPayers(ledger);
      for (int serial = 0; serial < SERIAL_COUNT; serial++) {
        settleSerial(ledger, payers, serial);
      }
      Path snapshotDirectory = Files.createDirectory(directory.resolve("snapshot"));
      ledger.flush(() -> store.saveSnapshot(snapshotDirectory)).join();
      queries.sendQueries(ledger, payers.stream().map(SyntheticPayer::wallet).toList());
      return ledger.getState().paymentCount();
    } finally {
      FileUtils.deleteDirectory(directory.toFile());
    }
  }

  private static List<SyntheticPayer> createPayers(Ledger ledger) {
    List<SyntheticPayer> payers =
        applyCommands(
                ledger,
                IntStream.range(0, PAYER_COUNT)
                    .mapToObj(index -> SyntheticPayer.createRegistration("payer-" + index, 0)))
            .stream()
            .map(
                reply ->
                    new SyntheticPayer(
                        ((RegisterWallet.Result) ((Reply.Success) reply).result()).wallet()))
            .toList();
    applyCommands(ledger, payers.stream().map(SyntheticPayer::createDeposit));
    applyCommands(
        ledger,
        payers.stream()
            .map(
                payer ->
                    payer.createAllowanceRequest(SERIAL_COUNT, Limits.MAX_DURATION_MILLIS, 0)));
    return payers;
  }

  private static void settleSerial(Ledger ledger, List<SyntheticPayer> payers, int serial) {
    byte[] batch = new byte[PAYER_COUNT * Decision.PAYMENT_LENGTH];
    ByteBuffer payments = ByteBuffer.wrap(batch);
    SplittableRandom random = new SplittableRandom(serial);
    payers.forEach(
        payer ->
            payer.appendPayment(
                payments, serial, payers.get(random.nextInt(PAYER_COUNT)).wallet()));
    BitSet matchingIndexes = ledger.screenPayments(batch).matchingIndexes();
    List<byte[]> seal = List.of(ShardCodec.encodeRequest(new SealOutbox(0)));
    LogEntryEncoder entry = startEntry(seal, PAYER_COUNT);
    for (int index = 0; index < PAYER_COUNT; index++) {
      entry.addPayment(batch, index * Decision.PAYMENT_LENGTH, matchingIndexes.get(index));
    }
    ledger.apply(entry.finishEntry());
    if (serial % COPY_INTERVAL == COPY_INTERVAL - 1) {
      ledger.findStoredDecisions(batch, ledger.screenPayments(batch));
    }
  }

  private static List<Reply> applyCommands(Ledger ledger, Stream<Command<?>> commands) {
    return ledger
        .apply(startEntry(commands.map(ShardCodec::encodeRequest).toList(), 0).finishEntry())
        .replies();
  }

  private static LogEntryEncoder startEntry(List<byte[]> commands, int paymentCount) {
    return new LogEntryEncoder(LogEntryEncoder.LATEST_FORMAT, 1, false, commands, paymentCount);
  }
}
