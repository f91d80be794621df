package org.offpay.simulator.phone;

import java.util.SplittableRandom;
import java.util.function.Function;
import org.offpay.client.TokenStore;
import org.offpay.wallet.Device;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletException;
import org.offpay.wallet.WalletTokens;
import org.offpay.wallet.store.WalletStore;

/** One installation of the wallet, on a store that survives when the app is killed. */
final class WalletApp {
  /** More than any step of a payment makes, so that some kills fall after the commit. */
  private static final int MAX_WRITES_BEFORE_KILL = 14;

  private static final int NO_KILL = -1;

  private final Device device;
  private Wallet wallet;
  private int writesBeforeKill = NO_KILL;

  /** Opens the wallet that is enrolled on {@code enrolled}. */
  WalletApp(Device enrolled) {
    device =
        replaceStore(enrolled, new ObservedStore(enrolled.store(), (key, value) -> countWrite()));
    wallet = Wallet.open(device);
  }

  static Device replaceStore(Device device, WalletStore store) {
    return new Device(store, device.key(), device.crypto(), device.clock(), device.random());
  }

  TokenStore getTokens() {
    return new WalletTokens(device);
  }

  Wallet getWallet() {
    return wallet;
  }

  /** Kills the app before a random write of {@code step} or after its commit, then restarts it. */
  void killDuringStep(Function<Wallet, ?> step, SplittableRandom random) {
    writesBeforeKill = random.nextInt(MAX_WRITES_BEFORE_KILL);
    try {
      var unused = step.apply(wallet);
    } catch (KillException | WalletException ignored) {
      // A killed app reports neither a result nor a refusal.
    }
    writesBeforeKill = NO_KILL;
    wallet = Wallet.open(device);
  }

  private void countWrite() {
    if (writesBeforeKill != NO_KILL && writesBeforeKill-- == 0) {
      throw new KillException();
    }
  }

  private static final class KillException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
