package org.offpay.systemtests.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;

/** The counters that {@code offpay wallet} keeps outside a wallet's directory. */
public final class SigningCounters {
  private SigningCounters() {}

  public static Path locateFile(Path walletDirectory) throws IOException {
    SecretBytes scalar = new SecretBytes(Files.readAllBytes(walletDirectory.resolve("wallet.key")));
    WalletKey key = WalletKey.of(PortableCryptoProvider.INSTANCE.importP256Key(scalar));
    return Path.of(System.getenv("XDG_STATE_HOME"), "offpay", DeviceId.of(key) + ".counter");
  }
}
