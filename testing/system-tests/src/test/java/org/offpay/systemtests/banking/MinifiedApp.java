package org.offpay.systemtests.banking;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import org.offpay.api.ApiException;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.client.ApiClient;
import org.offpay.client.ClientTls;
import org.offpay.protocol.BankId;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.store.FileRelayStore;
import org.offpay.sdk.OffpayPhone;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletSummary;
import org.offpay.wallet.store.FileSigningCounter;
import org.offpay.wallet.store.FileWalletStore;

/** An app that makes every call of a phone. {@link AppMinifier} builds it. */
public final class MinifiedApp {
  private MinifiedApp() {}

  /** Takes a directory, a gateway, its CA file, the bank id, and two enrolment codes. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    ClientTls tls = ClientTls.trustAuthorities(Files.readAllBytes(Path.of(arguments[2])));
    BankId bankId = BankId.parse(arguments[3]);
    try (ApiClient gateways =
        new ApiClient(List.of(URI.create(arguments[1])), tls)
            .withRetryTimeout(Duration.ofMinutes(1))) {
      OffpayPhone buyer = enrolPhone(directory.resolve("buyer"), gateways, bankId, arguments[4]);
      OffpayPhone till = enrolPhone(directory.resolve("till"), gateways, bankId, arguments[5]);
      try {
        buyer.getOnlineWallet().loadAllowance(AllowanceRequest.of(999_999));
      } catch (ApiException e) {
        System.out.println(e.getProblem().code());
      }
      buyer.getOnlineWallet().loadAllowance(AllowanceRequest.of(500));
      Acceptance acceptance =
          till.acceptPayment(buyer.getWallet().payRequest(till.getWallet().requestPayment(350)));
      while (till.hasUndecidedPackets()) {
        till.synchronize();
      }
      till.getOnlineWallet().refundPayment(acceptance.payment().computeId(), 50);
      buyer.synchronize();
      WalletSummary.Totals sent = buyer.getWallet().getSummary().sent();
      System.out.println(sent.settled() + " settled, " + sent.refunded() + " refunded");
      System.out.println(Wallet.class.getName());
    }
  }

  /** Its stores stay open until the process ends. */
  static OffpayPhone enrolPhone(Path directory, ApiClient gateways, BankId bankId, String code)
      throws IOException {
    Files.createDirectories(directory);
    SigningKey key =
        PortableCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new SecureRandom()));
    Device device =
        Device.of(new FileWalletStore(directory.resolve("wallet")), key)
            .withSigningCounter(new FileSigningCounter(directory.resolve("counter")));
    return new OffpayPhone(
        OnlineWallet.enrol(device, gateways, bankId, code),
        new FileRelayStore(directory.resolve("relay")),
        RelayOptions.createDefault(),
        gateways);
  }
}
