package org.offpay.app;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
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

  private final PhoneDirectory directory;
  private final RadioThread thread = new RadioThread(RuntimeException::printStackTrace);
  private BleAdapter adapter;
  private Radio radio;

  OtherPhone(Path path, String name, long loadedAmount) throws IOException {
    TestBank bank = TestBank.getInstance();
    SigningKey key =
        PortableCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new SecureRandom()));
    directory = new PhoneDirectory(path, alias -> key, bank.gateways.publicTls());
    directory.enrolPhone(
        new EnrolmentLink(
            bank.gateways.listPublicUris().get(0),
            bank.createCode(bank.registerWallet(name, loadedAmount))));
    phone = directory.findPhone().orElseThrow();
    wallet = phone.getWallet();
    if (loadedAmount > 0) {
      phone.getOnlineWallet().loadAllowance(AllowanceRequest.of(loadedAmount));
    }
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
