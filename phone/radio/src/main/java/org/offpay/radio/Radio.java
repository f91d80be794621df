package org.offpay.radio;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.BankId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.crypto.CryptoProvider;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.SellerId;
import org.offpay.protocol.peer.StallCode;
import org.offpay.radio.RadioAdapter.Advertisement;
import org.offpay.radio.RadioAdapter.Link;
import org.offpay.wallet.Wallet;

/**
 * Sells, pays and relays over one adapter, in any combination. Any thread may call it: each method
 * returns at once, and takes effect on the scheduler's thread.
 */
public final class Radio implements AutoCloseable {
  /** How long a purchase looks for its seller, and then for her acknowledgement. */
  public static final Duration DEFAULT_PURCHASE_TIMEOUT = Duration.ofSeconds(30);

  /** Within this time, a purchase from the same seller repeats an unacknowledged payment. */
  public static final Duration RESUMPTION_PERIOD = Duration.ofHours(1);

  private final RadioScheduler scheduler;
  private final RadioPort port;
  private final RadioContext context;
  private final Seller seller;
  private @Nullable Purchase purchase;
  private @Nullable RadioRelay relay;
  private boolean isClosed;

  /** Starts {@code adapter}. {@code random} is a {@code SecureRandom} outside simulations. */
  public Radio(
      RadioPhone phone,
      RadioAdapter adapter,
      RadioScheduler scheduler,
      CryptoProvider crypto,
      Random random) {
    this.scheduler = scheduler;
    BankId bankId = phone.getWallet().getBankKeys().getBankId();
    port = new RadioPort(adapter, scheduler, random, IncomingHandler::new);
    context =
        new RadioContext(
            phone,
            bankId,
            RadioContext.deriveService(bankId, RadioPort.SALE_PURPOSE),
            RadioContext.deriveService(bankId, RadioPort.RELAY_PURPOSE),
            port,
            scheduler,
            crypto,
            random,
            () -> update(() -> {}));
    seller = new Seller(context);
    adapter.start(new AdapterListener());
  }

  /** Returns the code to print at a stall. It stays valid until the wallet's key is replaced. */
  public static StallCode createStallCode(Wallet wallet) {
    BankId bankId = wallet.getBankKeys().getBankId();
    return new StallCode(
        bankId, SellerId.of(bankId, wallet.getCertificate().key()), StallCode.NO_AMOUNT);
  }

  /** Starts selling, or replaces the terms. Call it again or stop when a request is cancelled. */
  public void startSelling(SaleTerms terms, SellerListener listener) {
    update(() -> seller.startSelling(terms, listener));
  }

  /** Withdraws all offers. The listener still gets the payments that arrive in the next 30 s. */
  public void stopSelling() {
    update(seller::stopSelling);
  }

  /**
   * Pays the seller of a scanned {@link PaymentRequest} or {@link StallCode}, and nobody else. It
   * cancels any earlier purchase.
   *
   * @throws MalformedMessageException if {@code code} has another type, or is another bank's stall
   */
  public void startPurchase(PeerMessage code, Duration timeout, PurchaseListener listener) {
    if (code instanceof StallCode stall) {
      if (!stall.bankId().equals(context.bankId())) {
        throw new MalformedMessageException(
            "stall code is for bank " + stall.bankId() + ", expected " + context.bankId());
      }
      replacePurchase(timeout, listener, started -> started.startWithStallCode(stall));
    } else {
      PaymentRequest request = code.requireType(PaymentRequest.class);
      replacePurchase(timeout, listener, started -> started.startWithRequest(request));
    }
  }

  /** Pays without a camera, by comparing codes. {@code amount} may be {@code NO_AMOUNT}. */
  public void startComparison(long amount, Duration timeout, PurchaseListener listener) {
    Protocol.requireRange("amount", amount, StallCode.NO_AMOUNT, Long.MAX_VALUE);
    replacePurchase(timeout, listener, started -> started.startWithComparison(amount));
  }

  /** Ends the purchase, if any. A payment that it has signed stays unconfirmed. */
  public void cancelPurchase() {
    update(this::endPurchase);
  }

  /** Relays until {@link #stopRelaying}, pausing for each purchase. */
  public void startRelaying(RelaySchedule schedule) {
    update(
        () -> {
          endRelaying();
          relay = new RadioRelay(context, schedule);
        });
  }

  public void stopRelaying() {
    update(this::endRelaying);
  }

  /** Ends all activity for good. The caller keeps ownership of the adapter and the scheduler. */
  @Override
  public void close() {
    update(
        () -> {
          isClosed = true;
          endPurchase();
          endRelaying();
          port.closeChannels();
        });
  }

  private void replacePurchase(
      Duration timeout, PurchaseListener listener, Consumer<Purchase> starter) {
    update(
        () -> {
          endPurchase();
          // A new scan reports again the peers that the previous one has already reported.
          port.setScanFilter(List.of());
          purchase = new Purchase(context, timeout, listener);
          starter.accept(purchase);
        });
  }

  private void endPurchase() {
    if (purchase != null) {
      purchase.cancel();
    }
  }

  private void endRelaying() {
    if (relay != null) {
      relay.stop();
      relay = null;
    }
  }

  /** Runs {@code change}, then gives the advertisement and the scan to the most urgent role. */
  private void update(Runnable change) {
    scheduleEvent(
        () -> {
          change.run();
          Advertisement advertisement = isClosed ? null : seller.getAdvertisement();
          List<UUID> scanFilter = List.of();
          if (relay != null) {
            relay.setPaused(purchase != null && purchase.isActive());
            advertisement = advertisement == null ? relay.getAdvertisement() : advertisement;
            scanFilter = relay.getScanFilter();
          }
          port.setAdvertisement(advertisement);
          port.setScanFilter(
              purchase != null && purchase.isActive() ? purchase.getScanFilter() : scanFilter);
        });
  }

  private void scheduleEvent(Runnable event) {
    scheduler.scheduleTask(
        0,
        () -> {
          if (!isClosed) {
            event.run();
          }
        });
  }

  /** Reads the opening message of an incoming channel, and passes the rest to its role. */
  private final class IncomingHandler implements RadioChannel.Handler {
    private RadioChannel.@Nullable Handler contactHandler;

    @Override
    public void acceptMessage(RadioChannel channel, byte[] message) throws IOException {
      if (contactHandler != null) {
        contactHandler.acceptMessage(channel, message);
        return;
      }
      int purpose =
          ByteReader.parseMessage(
              "opening message",
              message,
              reader -> reader.requireVersion(Protocol.VERSION).readUint8());
      RadioChannel.Handler saleHandler =
          purpose == RadioPort.SALE_PURPOSE ? seller.createSession() : null;
      if (saleHandler != null) {
        channel.setHandler(saleHandler);
      } else if (purpose == RadioPort.RELAY_PURPOSE && relay != null) {
        contactHandler = relay.acceptChannel(channel);
      } else {
        channel.close();
      }
    }

    @Override
    public byte @Nullable [] pollMessage() {
      return contactHandler == null ? null : contactHandler.pollMessage();
    }

    @Override
    public void onClosed(RadioChannel channel) {
      if (relay != null) {
        relay.chargeIncomingChannel(channel);
      }
      if (contactHandler != null) {
        contactHandler.onClosed(channel);
      }
    }
  }

  private final class AdapterListener implements RadioAdapter.Listener {
    @Override
    public void onAdvertisement(String address, UUID service, int signalDbm) {
      scheduleEvent(
          () -> {
            if (purchase != null) {
              purchase.acceptAdvertisement(address, service, signalDbm);
            }
            if (relay != null) {
              relay.acceptAdvertisement(address, service);
            }
          });
    }

    @Override
    public void onWritable(Link link) {
      scheduleChannelEvent(link, RadioChannel::markWritable);
    }

    @Override
    public void onFrame(Link link, byte[] frame) {
      scheduleEvent(() -> port.acceptFrame(link, frame));
    }

    @Override
    public void onClosed(Link link) {
      scheduleChannelEvent(link, RadioChannel::close);
    }

    private void scheduleChannelEvent(Link link, Consumer<RadioChannel> event) {
      scheduleEvent(
          () -> {
            RadioChannel channel = port.findChannel(link);
            if (channel != null) {
              event.accept(channel);
            }
          });
    }
  }
}
