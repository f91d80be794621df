package org.offpay.ledger;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.OpenWrite;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.command.AddDevice;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.EnrolKey;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.RevokeDevice;
import org.offpay.ledger.api.command.VerifiedAuthorization;
import org.offpay.ledger.api.query.ReadFormerKey;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.WalletId;

/**
 * Assigns keys to a wallet and its devices. A key has one role for ever, so no lockout leaves it
 * another.
 */
final class WalletKeys {
  private final RowStore rows;
  private final ShardFormat format;
  private final ShardClock clock;
  private final Wallets wallets;
  private final WalletRequests requests;
  private final Devices devices;
  private final OpenWrites openWrites;
  private final AccountEvents events;

  record FormerKey(byte @Nullable [] publicKey, WalletRequests.LatestRequest latestRequest) {}

  WalletKeys(
      RowStore rows,
      ShardFormat format,
      ShardClock clock,
      Wallets wallets,
      WalletRequests requests,
      Devices devices,
      OpenWrites openWrites,
      AccountEvents events) {
    this.events = events;
    this.openWrites = openWrites;
    this.rows = rows;
    this.format = format;
    this.clock = clock;
    this.wallets = wallets;
    this.requests = requests;
    this.devices = devices;
  }

  /**
   * Stores the refusal of a change for a future version under {@code request}, whose delayed
   * attempt would otherwise be applied.
   */
  WalletProfile decideReplacement(ReplaceKey command, Command<WalletProfile> request) {
    return runOnceRegistered(
        OpenWriteType.KEY_REPLACEMENT,
        command.wallet(),
        "version " + command.expectedKeyVersion(),
        request,
        () -> decideRegisteredReplacement(command, request));
  }

  private WalletProfile decideRegisteredReplacement(
      ReplaceKey command, Command<WalletProfile> request) {
    boolean isRemoval = command.publicKey() == null;
    if (!format.isAtLeast(isRemoval ? EntryFormat.V5 : EntryFormat.V3)) {
      return replaceKey(command);
    }
    requireFinally(
        request,
        request,
        isRemoval ? "send a new external_reference" : "use a new key",
        () -> {
          WalletProfile profile = wallets.getProfile(command.wallet());
          if (profile.keyVersion() < command.expectedKeyVersion() && !openWrites.isRecovering()) {
            WalletRequests.requireKeyVersion(profile, command.expectedKeyVersion());
          }
        });
    return replaceKey(command);
  }

  private WalletProfile replaceKey(ReplaceKey command) {
    WalletId wallet = command.wallet();
    byte[] publicKey = command.publicKey();
    WalletProfile old = wallets.getProfile(wallet);
    if (isApplied(command, old)) {
      return old;
    }
    if (publicKey != null
        && command.expectedKeyVersion() < old.keyVersion()
        && openWrites.isEnabled()
        && format.isAtLeast(EntryFormat.V5)) {
      rows.put(Table.SKIPPED_KEY.createKey(publicKey, wallet.value()), Table.NO_VALUE);
    }
    if (!isVersionLost(old, command.expectedKeyVersion())) {
      WalletRequests.requireKeyVersion(old, command.expectedKeyVersion());
    }
    devices.requireUnusedKey(wallet, publicKey);
    if (format.isAtLeast(EntryFormat.V3) && (old.keyVersion() > 0 || old.publicKey() != null)) {
      rows.put(
          Table.FORMER_KEY.createKey(wallet.value(), old.keyVersion()),
          Cbor.encode(new FormerKey(old.publicKey(), requests.getLatest(wallet))));
    }
    if (!Arrays.equals(old.publicKey(), publicKey)) {
      // The old key's holder may have used the highest sequence. A key that returns continues its
      // own, so that its earlier writes are not applied again.
      FormerKey returning = findFormerKey(wallet, publicKey);
      requests.resetLatest(wallet, returning == null ? null : returning.latestRequest());
    }
    WalletProfile replaced =
        new WalletProfile(
            old.externalReference(),
            old.displayName(),
            publicKey,
            command.expectedKeyVersion() + 1,
            old.status());
    wallets.putProfile(wallet, replaced);
    events.recordKeyChange(wallet, replaced.keyVersion());
    return replaced;
  }

  /**
   * Treats a key's first write as a retry if it has the sequence and digest of a former key's last.
   * A phone that sends refunds without ids repeats an unanswered one after it enrols again.
   */
  void adoptRepeatedRefund(WalletId wallet, VerifiedAuthorization authorization) {
    if (requests.getLatest(wallet).sequence() == 0
        && wallets.getProfile(wallet).keyVersion() == authorization.keyVersion()) {
      listFormerKeys(wallet)
          .map(FormerKey::latestRequest)
          .filter(former -> former.matches(authorization))
          .reduce((earlier, later) -> later)
          .ifPresent(former -> requests.resetLatest(wallet, former));
    }
  }

  ReadFormerKey.Result readFormerKey(ReadFormerKey query) {
    FormerKey former =
        Rows.read(
            rows,
            Table.FORMER_KEY.createKey(query.wallet().value(), query.keyVersion()),
            FormerKey.class);
    if (former == null) {
      throw new RefusalException(
          RefusalCode.NOT_FOUND,
          "wallet " + query.wallet() + " has no former key version " + query.keyVersion());
    }
    return new ReadFormerKey.Result(former.publicKey());
  }

  /** Returns whether {@code publicKey} could refund until it was replaced or revoked. */
  boolean hasLostRefundRight(WalletId wallet, byte[] publicKey) {
    DeviceRecord device = devices.findByKey(wallet, publicKey);
    if (device != null) {
      return device.revoked() && device.mayRefund();
    }
    return findFormerKey(wallet, publicKey) != null
        && !Arrays.equals(wallets.getProfile(wallet).publicKey(), publicKey);
  }

  /** Returns whether {@code publicKey} is or was the primary key of a registered wallet. */
  private boolean wasPrimaryKey(WalletId wallet, byte[] publicKey) {
    return Arrays.equals(wallets.getProfile(wallet).publicKey(), publicKey)
        || findFormerKey(wallet, publicKey) != null;
  }

  /** Also counts a key that the bank has named for a version which the wallet had passed. */
  boolean wasAssignedKey(WalletId wallet, byte[] publicKey) {
    return wasPrimaryKey(wallet, publicKey)
        || rows.get(Table.SKIPPED_KEY.createKey(publicKey, wallet.value())) != null;
  }

  DeviceRecord revokeDevice(RevokeDevice command) {
    // No cancellation may leave an existing device irrevocable.
    if (rows.get(Table.DEVICE.createKey(command.name(), command.wallet().value())) != null) {
      openWrites.removeCancellation(
          OpenWrite.ofCommand(
              OpenWriteType.DEVICE, command.wallet(), "revoke " + command.name(), 0, command));
    }
    return runOnceRegistered(
        OpenWriteType.DEVICE,
        command.wallet(),
        "revoke " + command.name(),
        command,
        () -> {
          requireDeviceOwner(command, command.wallet(), command.name());
          return devices.revoke(command);
        });
  }

  DeviceRecord addDevice(AddDevice command) {
    return runOnceRegistered(
        OpenWriteType.DEVICE,
        command.wallet(),
        "add " + command.name(),
        command,
        () -> {
          requireDeviceOwner(command, command.wallet(), command.name());
          requireNeverPrimary(command.wallet(), command.publicKey());
          return devices.add(command);
        });
  }

  EnrolKey.Result enrolKey(EnrolKey command) {
    WalletProfile profile = wallets.getProfile(command.wallet());
    String deviceName = command.deviceName();
    if (deviceName == null) {
      ReplaceKey replacement =
          new ReplaceKey(command.wallet(), command.keyVersion(), command.publicKey());
      if (!isApplied(replacement, profile)) {
        // A public gateway may send this command, so it must not replace a key.
        boolean isAvailable = profile.publicKey() == null || !format.isAtLeast(EntryFormat.V4);
        requireRedeemable(
            command,
            isAvailable && profile.keyVersion() == command.keyVersion(),
            "the wallet's key has changed since it was issued");
      }
      return new EnrolKey.Result(replaceKey(replacement), null);
    }
    DeviceRecord device = devices.getByName(command.wallet(), deviceName);
    if (device.revoked() || !Arrays.equals(device.publicKey(), command.publicKey())) {
      requireRedeemable(
          command, !device.revoked() && device.publicKey() == null, "its device has been revoked");
      requireNeverPrimary(command.wallet(), command.publicKey());
      device = devices.setKey(command.wallet(), device, command.publicKey());
    }
    return new EnrolKey.Result(profile, device);
  }

  /**
   * After a restore, a change skips the lost versions before it, so the latest key wins in any
   * order.
   */
  private boolean isVersionLost(WalletProfile profile, int keyVersion) {
    return keyVersion > profile.keyVersion()
        && keyVersion < Integer.MAX_VALUE
        && openWrites.isRecovering();
  }

  /** Keeps {@code command} open while a restore may have lost the wallet's registration. */
  private <R> R runOnceRegistered(
      OpenWriteType kind,
      WalletId wallet,
      String reference,
      Command<R> command,
      Supplier<R> attempt) {
    OpenWrite write = OpenWrite.ofCommand(kind, wallet, reference, 0, command);
    return openWrites.runRequest(
        write,
        write.details(),
        () -> {
          if (!wallets.contains(wallet)) {
            openWrites.deferUnknownWallet(write);
          }
          return attempt.get();
        });
  }

  /** An interrupted or lost registration may be repeated before a delayed attempt arrives. */
  private void requireDeviceOwner(ShardRequest<?> request, WalletId wallet, String deviceName) {
    requireFinally(
        request,
        List.of(wallet.value(), deviceName),
        "use another device name",
        () -> wallets.getProfile(wallet));
  }

  /**
   * Runs {@code precondition}. Once it has refused, every write with {@code identity} is refused.
   */
  private void requireFinally(
      ShardRequest<?> request, Object identity, String remedy, Runnable precondition) {
    AnswerRow answer = AnswerRow.ofDigest(rows, Table.REFUSED_KEY_CHANGE, identity);
    answer.replayAnswer(request);
    try {
      precondition.run();
    } catch (RefusalException e) {
      answer.storeAnswer(
          request,
          new Reply.Refusal(e.getCode(), e.getMessage() + ReplaceKey.FINAL_REFUSAL_INFIX + remedy));
    }
  }

  private static boolean isApplied(ReplaceKey command, WalletProfile profile) {
    return Arrays.equals(profile.publicKey(), command.publicKey())
        && profile.keyVersion() - 1 == command.expectedKeyVersion();
  }

  private void requireRedeemable(EnrolKey command, boolean isUnused, String otherCause) {
    if (clock.getTimeMillis() > command.expiresAtMillis()) {
      throw new RefusalException(
          RefusalCode.INVALID_ENROLMENT_CODE,
          "the enrolment code expired at " + Instant.ofEpochMilli(command.expiresAtMillis()));
    }
    if (!isUnused) {
      throw new RefusalException(
          RefusalCode.INVALID_ENROLMENT_CODE, "the enrolment code has been used, or " + otherCause);
    }
  }

  private void requireNeverPrimary(WalletId wallet, byte @Nullable [] publicKey) {
    if (publicKey != null && wasPrimaryKey(wallet, publicKey)) {
      throw new RefusalException(
          RefusalCode.INVALID_ARGUMENT,
          "public_key is or was the primary key of wallet " + wallet + "; generate a new key");
    }
  }

  /** Returns the latest version that had {@code publicKey}. */
  private @Nullable FormerKey findFormerKey(WalletId wallet, byte @Nullable [] publicKey) {
    if (publicKey == null) {
      return null;
    }
    return listFormerKeys(wallet)
        .filter(former -> Arrays.equals(former.publicKey(), publicKey))
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  private Stream<FormerKey> listFormerKeys(WalletId wallet) {
    return Rows.list(
        rows,
        Table.FORMER_KEY.createKey(wallet.value(), 0),
        Table.FORMER_KEY.createKey(wallet.value(), Long.MAX_VALUE),
        Integer.MAX_VALUE,
        (key, value) -> Cbor.decode(value, FormerKey.class))
        .stream();
  }
}
