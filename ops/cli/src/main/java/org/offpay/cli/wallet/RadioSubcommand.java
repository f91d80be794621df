package org.offpay.cli.wallet;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.bluez.BluezAdapter;
import org.offpay.radio.Radio;
import org.offpay.radio.RadioThread;
import org.offpay.relay.ContactSummary;
import org.offpay.sdk.OffpayPhone;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Option;

/** A command that uses Bluetooth. */
abstract class RadioSubcommand extends WalletSubcommand {
  private static final long STOP_TIMEOUT_SECONDS = 5;

  @Option(
      names = "--controller",
      paramLabel = "NAME",
      description = "The Bluetooth controller, such as hci1 (default: the first that is on).")
  private @Nullable String controllerName;

  /** Completes on SIGINT or SIGTERM, and exceptionally if the adapter or the wallet fails. */
  private final CompletableFuture<Void> interruption = new CompletableFuture<>();

  abstract void runWithRadio(Wallet wallet, Radio radio) throws IOException;

  @Override
  final void runCommand(WalletDirectory directory) throws IOException {
    Wallet wallet = directory.openWallet();
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    // BlueZ keeps the connections of a process that exits without closing them.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  interruption.complete(null);
                  closed.completeOnTimeout(false, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
                }));
    try (BluezAdapter adapter =
            BluezAdapter.open(controllerName, interruption::completeExceptionally);
        RadioThread thread = new RadioThread(interruption::completeExceptionally);
        Radio radio =
            new Radio(
                new DirectoryRadioPhone(directory, result -> printContact(wallet, result)),
                adapter,
                thread,
                directory.getDevice().crypto(),
                new SecureRandom())) {
      runWithRadio(wallet, radio);
    } finally {
      closed.complete(true);
    }
  }

  /** Returns the value of {@code event}, or nothing after the timeout or an interruption. */
  final <T> Optional<T> awaitEvent(CompletableFuture<T> event, @Nullable Long timeoutMillis)
      throws IOException {
    CompletableFuture<Object> first = CompletableFuture.anyOf(event, interruption);
    if (timeoutMillis != null) {
      first.completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS);
    }
    try {
      first.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
    return Optional.ofNullable(event.getNow(null));
  }

  private void printContact(Wallet wallet, OffpayPhone.TransferResult result) {
    if (!result.transferred().equals(new ContactSummary(0, 0, 0, 0))) {
      output.printEvent(
          RelayCommand.Transfer.Result.of(result),
          RelayCommand.Transfer.describeTransfer(wallet, result));
    }
  }
}
