package org.offpay.app;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.app.bluetooth.BleAdapter;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.crypto.SigningKey;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.protocol.peer.StallCode;
import org.offpay.radio.PurchaseListener;
import org.offpay.radio.PurchaseResult;
import org.offpay.radio.Radio;
import org.offpay.radio.RadioThread;
import org.offpay.radio.SaleTerms;
import org.offpay.radio.SellerListener;
import org.offpay.sdk.EnrolmentLink;
import org.offpay.sdk.OffpayPhone;
import org.offpay.sdk.PhoneDirectory;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.SaleResult;
import org.offpay.wallet.Wallet;
import org.robolectric.RuntimeEnvironment;

/**
 * The app's counterpart: the SDK without screens, and with a Bluetooth adapter if it is started.
 */
final class OtherPhone implements Closeable {
  final OffpayPhone phone;
  final Wallet wallet;
  final BlockingQueue<SaleResult> saleResults = new LinkedBlockingQueue<>();
  final BlockingQueue<String> comparisonCodes = new LinkedBlockingQueue<>();

  private final Path path;
  private final SigningKey key;
  private final PhoneDirectory directory;
  private final RadioThread thread = new RadioThread(RuntimeException::printStackTrace);
  private BleAdapter adapter;
  private Radio radio;

  private OtherPhone(Path path, SigningKey key, PhoneDirectory directory) throws IOException {
    this.path = path;
    this.key = key;
    this.directory = directory;
    phone = directory.findPhone().orElseThrow();
    wallet = phone.getWallet();
  }

  static OtherPhone enrol(Path path, String name, long loadedAmount) throws IOException {
    ClusterBank bank = ClusterBank.getInstance();
    SigningKey key =
        PortableCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new SecureRandom()));
    PhoneDirectory directory = openDirectory(path, key);
    String code = bank.createCode(bank.registerWallet(name, loadedAmount));
    directory.enrolPhone(new EnrolmentLink(bank.gateways.listPublicUris().get(0), code));
    OtherPhone enrolled = new OtherPhone(path, key, directory);
    if (loadedAmount > 0) {
      enrolled.phone.getOnlineWallet().loadAllowance(AllowanceRequest.of(loadedAmount));
    }
    return enrolled;
  }

  OtherPhone copyTo(Path target) throws IOException {
    for (String name : List.of("wallet.log", "settings.properties")) {
      Files.copy(path.resolve(name), target.resolve(name));
    }
    return new OtherPhone(target, key, openDirectory(target, key));
  }

  private static PhoneDirectory openDirectory(Path path, SigningKey key) throws IOException {
    return new PhoneDirectory(path, alias -> key, ClusterBank.getInstance().gateways.publicTls());
  }

  Radio getRadio() {
    if (radio == null) {
      adapter = new BleAdapter(RuntimeEnvironment.getApplication());
      radio = phone.createRadio(adapter, thread, result -> {});
    }
    return radio;
  }

  void startSelling(SaleTerms terms) {
    getRadio()
        .startSelling(
            terms,
            new SellerListener() {
              @Override
              public void onPayment(Acceptance acceptance, SaleResult result) {
                saleResults.add(result);
              }

              @Override
              public void onComparison(String code, RequestTerms offered) {
                comparisonCodes.add(code);
              }
            });
  }

  /** Confirms the offer of {@code code}. Without one it compares, and {@code gate} confirms. */
  CompletableFuture<PurchaseResult> startPurchase(PeerMessage code, CompletableFuture<?> gate) {
    CompletableFuture<PurchaseResult> result = new CompletableFuture<>();
    PurchaseListener listener =
        new PurchaseListener() {
          @Override
          public void onOffer(Offer offer) {
            Optional.ofNullable(offer.getComparisonCode()).ifPresent(comparisonCodes::add);
            gate.thenRun(offer::confirm);
          }

          @Override
          public void onResult(PurchaseResult newResult) {
            result.complete(newResult);
          }
        };
    if (code == null) {
      getRadio().startComparison(StallCode.NO_AMOUNT, AppTest.TIMEOUT, listener);
    } else {
      getRadio().startPurchase(code, AppTest.TIMEOUT, listener);
    }
    return result;
  }

  CompletableFuture<PurchaseResult> startPurchase(PeerMessage code) {
    return startPurchase(code, CompletableFuture.completedFuture(true));
  }

  @Override
  public void close() throws IOException {
    if (radio != null) {
      radio.close();
    }
    thread.close();
    if (adapter != null) {
      adapter.close();
    }
    directory.close();
  }
}
