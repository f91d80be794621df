package org.offpay.cli.wallet;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.cli.common.DurationText;
import org.offpay.radio.Radio;
import org.offpay.radio.RelaySchedule;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "nearby", description = "Exchange with every relay in Bluetooth range, unattended.")
final class RelayNearbyCommand extends RadioSubcommand {
  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationText.class,
      description = "Stop after this time, such as 10m (default: at Ctrl-C).")
  private @Nullable Long durationMillis;

  @Override
  void runWithRadio(Wallet wallet, Radio radio) throws IOException {
    radio.startRelaying(RelaySchedule.MAINS);
    printNotice("Relaying over Bluetooth.");
    awaitEvent(new CompletableFuture<>(), durationMillis);
  }
}
