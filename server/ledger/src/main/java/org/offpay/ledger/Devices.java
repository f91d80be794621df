package org.offpay.ledger;

import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.command.AddDevice;
import org.offpay.ledger.api.command.RevokeDevice;
import org.offpay.ledger.api.query.FindDevice;
import org.offpay.ledger.api.query.ListDevices;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;

/**
 * The device rows of a shard's wallets. No row is deleted, so a name or key never changes its
 * meaning.
 */
final class Devices {
  private final RowStore rows;
  private final Wallets wallets;
  private final AccountEvents events;

  Devices(RowStore rows, Wallets wallets, AccountEvents events) {
    this.events = events;
    this.rows = rows;
    this.wallets = wallets;
  }

  static byte[] computeId(byte[] publicKey) {
    return DeviceId.of(new WalletKey(publicKey)).toBytes();
  }

  DeviceRecord add(AddDevice command) {
    WalletId wallet = command.wallet();
    DeviceRecord existing = findByName(wallet, command.name());
    if (existing == null
        && rows.get(Table.RESERVED_DEVICE_NAME.createKey(command.name(), wallet.value())) == null) {
      DeviceRecord added =
          new DeviceRecord(
              command.name(),
              command.mayRefund(),
              command.publicKey(),
              command.publicKey() != null,
              false);
      DeviceRecord stored = setKey(wallet, added, command.publicKey());
      events.recordDeviceChange(wallet, stored);
      return stored;
    }
    if (existing == null || !isRetry(command, existing)) {
      throw new RefusalException(
          RefusalCode.REFERENCE_CONFLICT,
          "device name "
              + command.name()
              + " of wallet "
              + wallet
              + " was revoked or used with other arguments; choose another name");
    }
    return existing;
  }

  DeviceRecord setKey(WalletId wallet, DeviceRecord device, byte @Nullable [] publicKey) {
    requireUnusedKey(wallet, publicKey);
    if (publicKey != null) {
      rows.put(
          Table.DEVICE_NAME.createKey(computeId(publicKey), wallet.value()),
          Cbor.encode(device.name()));
    }
    return putDevice(
        wallet,
        new DeviceRecord(
            device.name(), device.mayRefund(), publicKey, device.registeredWithKey(), false));
  }

  DeviceRecord revoke(RevokeDevice command) {
    WalletId wallet = command.wallet();
    wallets.getProfile(wallet);
    if (findByName(wallet, command.name()) == null) {
      rows.put(
          Table.RESERVED_DEVICE_NAME.createKey(command.name(), wallet.value()), Table.NO_VALUE);
    }
    DeviceRecord device = getByName(wallet, command.name());
    DeviceRecord revoked =
        new DeviceRecord(
            device.name(),
            device.mayRefund(),
            device.publicKey(),
            device.registeredWithKey(),
            true);
    if (!device.revoked()) {
      events.recordDeviceChange(wallet, revoked);
    }
    return putDevice(wallet, revoked);
  }

  DeviceRecord getByName(WalletId wallet, String name) {
    DeviceRecord device = findByName(wallet, name);
    if (device == null) {
      throw new RefusalException(
          RefusalCode.NOT_FOUND, "wallet " + wallet + " has no device named " + name);
    }
    return device;
  }

  DeviceRecord find(FindDevice query) {
    DeviceRecord device = findByKey(query.wallet(), query.publicKey());
    if (device == null) {
      throw new RefusalException(
          RefusalCode.NOT_FOUND, "wallet " + query.wallet() + " has no device with this key");
    }
    return device;
  }

  ListDevices.Result list(ListDevices query) {
    wallets.getProfile(query.wallet());
    long wallet = query.wallet().value();
    return new ListDevices.Result(
        Rows.list(
            rows,
            Table.DEVICE.createKey(query.fromName(), wallet),
            Table.DEVICE.createKey(wallet + 1),
            query.limit(),
            (key, value) -> Cbor.decode(value, DeviceRecord.class)));
  }

  Optional<String> findName(WalletId wallet, byte[] deviceId) {
    return Optional.ofNullable(
        Rows.read(rows, Table.DEVICE_NAME.createKey(deviceId, wallet.value()), String.class));
  }

  /**
   * Repeats the gateway's check atomically with the refund, so a lockout also stops delayed
   * attempts.
   */
  void requireRefundRight(WalletId wallet, byte[] publicKey) {
    if (Arrays.equals(wallets.getProfile(wallet).publicKey(), publicKey)) {
      return;
    }
    DeviceRecord device = findByKey(wallet, publicKey);
    if (device == null || device.revoked() || !device.mayRefund()) {
      throw createRefundRefusal(wallet);
    }
  }

  static RefusalException createRefundRefusal(WalletId wallet) {
    return new RefusalException(
        RefusalCode.STALE_KEY_VERSION,
        "the request's key may no longer refund for wallet " + wallet);
  }

  void requireUnusedKey(WalletId wallet, byte @Nullable [] publicKey) {
    Optional<String> holder =
        publicKey == null ? Optional.empty() : findName(wallet, computeId(publicKey));
    if (holder.isPresent()) {
      throw new RefusalException(
          RefusalCode.INVALID_ARGUMENT,
          "public_key belongs to device " + holder.get() + "; generate a new key");
    }
  }

  private static boolean isRetry(AddDevice command, DeviceRecord existing) {
    return existing.mayRefund() == command.mayRefund()
        && Arrays.equals(
            existing.registeredWithKey() ? existing.publicKey() : null, command.publicKey());
  }

  /** Compares the whole key, because a key with a given 48-bit id can be computed. */
  @Nullable DeviceRecord findByKey(WalletId wallet, byte[] publicKey) {
    return findName(wallet, computeId(publicKey))
        .map(name -> getByName(wallet, name))
        .filter(device -> Arrays.equals(device.publicKey(), publicKey))
        .orElse(null);
  }

  private @Nullable DeviceRecord findByName(WalletId wallet, String name) {
    return Rows.read(rows, Table.DEVICE.createKey(name, wallet.value()), DeviceRecord.class);
  }

  private DeviceRecord putDevice(WalletId wallet, DeviceRecord device) {
    rows.put(Table.DEVICE.createKey(device.name(), wallet.value()), Cbor.encode(device));
    return device;
  }
}
