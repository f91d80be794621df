package org.offpay.radio;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.offpay.api.Currency;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.keys.AddressKey;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.RootSigner;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.RequestTerms;
import org.offpay.protocol.peer.StallCode;
import org.offpay.relay.Contact;
import org.offpay.relay.Relay;
import org.offpay.relay.RelayLimits;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.routing.Routing;
import org.offpay.relay.store.RelayStore;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.AllowanceInstaller;
import org.offpay.wallet.Device;
import org.offpay.wallet.SaleResult;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.store.MemoryWalletStore;

/** A bank's keys, and phones with real wallets and relays that share one simulated air. */
final class RadioFixture {
  static final CryptoProvider CRYPTO = PortableCryptoProvider.INSTANCE;
  static final long PRICE = 150;
  static final Duration TIMEOUT = Radio.DEFAULT_PURCHASE_TIMEOUT;

  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long END_MILLIS = START_MILLIS + Duration.ofDays(30).toMillis();

  final SimulatedAir air = new SimulatedAir();
  final Random random;
  final BankSigner signer;
  private final BankKeys keys;
  private final AddressKey addressKey;
  private final Clock clock;

  /** How a buyer finds her seller. */
  enum Discovery {
    SCREEN_CODE,
    STALL_CODE,
    COMPARISON
  }

  RadioFixture(long seed) {
    random = new Random(seed);
    RootSigner root = new RootSigner(CRYPTO.importEd25519Key(SecretBytes.generate(random)));
    signer =
        new BankSigner(root.getBankId(), 1, CRYPTO.importEd25519Key(SecretBytes.generate(random)));
    byte[] sealingKey = CRYPTO.importX25519Key(SecretBytes.generate(random)).getPublicKey();
    keys =
        BankKeys.fromRootKey(root.key().getPublicKey())
            .addKeys(
                CRYPTO,
                List.of(
                    root.certifyKey(
                        KeyPurpose.SIGNING, 1, signer.key().getPublicKey(), 0, END_MILLIS),
                    root.certifyKey(KeyPurpose.SEALING, 1, sealingKey, 0, END_MILLIS)),
                List.of());
    addressKey = new AddressKey(root.getBankId(), 1, SecretBytes.generate(random));
    InstantSource time = () -> Instant.ofEpochMilli(START_MILLIS + air.getElapsedMillis());
    clock = time.withZone(ZoneOffset.UTC);
  }

  Handset createHandset(String name) {
    return new Handset(name);
  }

  /** Returns an adapter without a radio, whose events go to {@code listener}. */
  SimulatedAir.Adapter createAdapter(RadioAdapter.Listener listener) {
    SimulatedAir.Adapter adapter = air.new Adapter();
    adapter.start(listener);
    return adapter;
  }

  final class Handset implements RadioPhone, SellerListener {
    final Wallet wallet;
    final Relay relay;
    final SimulatedAir.Adapter adapter = air.new Adapter();
    final List<SaleResult> saleResults = new ArrayList<>();
    final Set<String> shownCodes = new HashSet<>();
    Radio radio;
    boolean isRelayBusy;

    private Handset(String name) {
      Device device =
          new Device(
              new MemoryWalletStore(),
              CRYPTO.importP256Key(SecretBytes.generate(random)),
              CRYPTO,
              clock,
              random);
      WalletId id = WalletId.of(0, air.adapters.size());
      WalletKey key = WalletKey.of(device.key());
      wallet =
          Wallet.create(
              device,
              keys,
              new Currency("EUR", 2),
              signer.signPayeeCertificate(addressKey.issueAddress(id), key, name));
      AllowanceInstaller.installAllowance(
          device,
          signer.signAllowance(
              new Allowance(
                  id,
                  AllowanceId.generate(random),
                  key,
                  1_000_000,
                  5_000,
                  0,
                  Allowance.MAX_SERIAL_COUNT,
                  END_MILLIS,
                  END_MILLIS)));
      relay =
          new Relay(
              RelayStore.VOLATILE,
              keys,
              new RelayOptions(Routing.EPIDEMIC, RelayLimits.DEFAULT, CRYPTO, clock, random));
      radio = new Radio(this, adapter, air, CRYPTO, random);
    }

    /** Loses everything but the stores, as a killed app does. */
    void restartRadio() {
      radio.close();
      air.advanceTime(0);
      radio = new Radio(this, adapter, air, CRYPTO, random);
    }

    StallCode getStallCode() {
      return Radio.createStallCode(wallet);
    }

    /** Starts selling for {@link #PRICE}, and returns the code to scan, if any. */
    PeerMessage startSelling(Discovery discovery) {
      if (discovery == Discovery.SCREEN_CODE) {
        PaymentRequest request = wallet.requestPayment(PRICE);
        radio.startSelling(SaleTerms.forRequest(request), this);
        return request;
      }
      SaleTerms terms = SaleTerms.forPrice(PRICE);
      radio.startSelling(discovery == Discovery.COMPARISON ? terms.withComparison() : terms, this);
      return discovery == Discovery.COMPARISON ? null : getStallCode();
    }

    /** Buys as a careful person does: she confirms a code only if {@code seller} shows it. */
    Buyer startPurchase(Handset seller, PeerMessage code) {
      return startPurchase(
          code,
          offer -> {
            String shown = offer.getComparisonCode();
            if (shown == null || seller.shownCodes.contains(shown)) {
              offer.confirm();
            } else {
              offer.reject();
            }
          });
    }

    Buyer startPurchase(PeerMessage code, Consumer<PurchaseListener.Offer> decision) {
      Buyer buyer = new Buyer(decision);
      if (code == null) {
        radio.startComparison(StallCode.NO_AMOUNT, TIMEOUT, buyer);
      } else {
        radio.startPurchase(code, TIMEOUT, buyer);
      }
      return buyer;
    }

    long getSentAmount() {
      return wallet.getSummary().sent().pending() + wallet.getSummary().sent().declined();
    }

    long getReceivedAmount() {
      return wallet.getSummary().received().pending();
    }

    long countPaidSales() {
      return saleResults.stream().filter(SaleResult.PAID::equals).count();
    }

    @Override
    public Wallet getWallet() {
      return wallet;
    }

    @Override
    public Acceptance acceptPayment(PaymentReply reply) {
      return wallet.acceptPayment(reply);
    }

    @Override
    public Contact openContact(String peerAddress, boolean isInitiator) {
      if (isRelayBusy) {
        return null;
      }
      return isInitiator
          ? relay.initiateContact(peerAddress, air.mtu)
          : relay.acceptContact(peerAddress, air.mtu);
    }

    @Override
    public void finishContact(Contact contact) {
      contact.close();
    }

    @Override
    public void onPayment(Acceptance acceptance, SaleResult result) {
      saleResults.add(result);
    }

    @Override
    public void onComparison(String comparisonCode, RequestTerms terms) {
      shownCodes.add(comparisonCode);
    }

    @Override
    public void onBuyerLeft(String comparisonCode) {
      shownCodes.remove(comparisonCode);
    }
  }

  final class Buyer implements PurchaseListener {
    final List<Offer> offers = new ArrayList<>();
    PurchaseResult result;
    long durationMillis;
    private final long startMillis = air.getElapsedMillis();
    private final Consumer<Offer> decision;

    private Buyer(Consumer<Offer> decision) {
      this.decision = decision;
    }

    PurchaseResult.Status awaitStatus() {
      air.runUntil(() -> result != null, Duration.ofMinutes(10).toMillis());
      return result.status();
    }

    @Override
    public void onOffer(Offer offer) {
      offers.add(offer);
      decision.accept(offer);
    }

    @Override
    public void onResult(PurchaseResult newResult) {
      assertThat(result).as("an earlier result").isNull();
      result = newResult;
      durationMillis = air.getElapsedMillis() - startMillis;
    }
  }
}
