package org.offpay.cli.wallet;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.radio.RadioPhone;
import org.offpay.relay.Contact;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.store.FileRelayStore;
import org.offpay.sdk.OffpayPhone;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.Wallet;

/** Locks the relay's store only for a contact and never waits, so 'sync' can run beside a till. */
final class DirectoryRadioPhone implements RadioPhone {
  private final WalletDirectory directory;
  private final Wallet wallet;
  private final Consumer<OffpayPhone.TransferResult> contactListener;
  private @Nullable FileRelayStore lockedStore;
  private @Nullable OffpayPhone contactPhone;

  DirectoryRadioPhone(
      WalletDirectory directory, Consumer<OffpayPhone.TransferResult> contactListener) {
    this.directory = directory;
    this.contactListener = contactListener;
    wallet = directory.openWallet();
  }

  @Override
  public Wallet getWallet() {
    return wallet;
  }

  @Override
  public Acceptance acceptPayment(PaymentReply reply) {
    try {
      return (contactPhone == null ? directory.openWithRelaySnapshot() : contactPhone)
          .acceptPayment(reply);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable Contact openContact(String peerAddress, boolean isInitiator) {
    try {
      lockedStore = directory.tryLockRelayStore().orElse(null);
      if (lockedStore == null) {
        return null;
      }
      // These peers are strangers, so they get a phone's quota and copy budgets.
      contactPhone = directory.createPhone(lockedStore, RelayOptions.createDefault());
      return contactPhone.openContact(peerAddress, isInitiator);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void finishContact(Contact contact) {
    OffpayPhone.TransferResult result;
    try (FileRelayStore ignoredStore = requireNonNull(lockedStore)) {
      result = requireNonNull(contactPhone).finishContact(contact);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      lockedStore = null;
      contactPhone = null;
    }
    contactListener.accept(result);
  }
}
