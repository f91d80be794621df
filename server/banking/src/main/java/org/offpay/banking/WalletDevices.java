package org.offpay.banking;

import java.util.concurrent.CompletableFuture;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.DevicePage;
import org.offpay.api.bank.DeviceRegistration;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.api.wallet.WalletDevice.DeviceStatus;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.DeviceRecord;
import org.offpay.ledger.api.command.AddDevice;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.RevokeDevice;
import org.offpay.ledger.api.query.ListDevices;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.protocol.DeviceId;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;

/** Adds, lists and revokes the devices of a wallet. */
public final class WalletDevices {
  private static final int PAGE_SIZE = 256;

  private final LedgerClient ledger;

  WalletDevices(LedgerClient ledger) {
    this.ledger = ledger;
  }

  @SuppressWarnings("NullAway") // javac 17 drops @Nullable from an array in a compact constructor.
  public CompletableFuture<WalletDevice> addDevice(
      WalletId wallet, DeviceRegistration device, Attribution attribution) {
    AddDevice command =
        new AddDevice(
            wallet, device.name(), device.mayRefund(), WalletService.encodeKey(device.publicKey()));
    return ledger
        .writeToHomeShard(wallet, Attributed.wrap(command, attribution))
        .thenApply(WalletDevices::describeDevice);
  }

  public CompletableFuture<WalletDevice> revokeDevice(
      WalletId wallet, String name, Attribution attribution) {
    return ledger
        .writeToHomeShard(wallet, Attributed.wrap(new RevokeDevice(wallet, name), attribution))
        .thenApply(WalletDevices::describeDevice);
  }

  public CompletableFuture<DevicePage> listDevices(WalletId wallet, String fromName) {
    return ledger
        .callHomeShard(wallet, new ListDevices(wallet, fromName, PAGE_SIZE + 1))
        .thenApply(ListDevices.Result::devices)
        .thenApply(
            devices ->
                new DevicePage(
                    devices.stream().limit(PAGE_SIZE).map(WalletDevices::describeDevice).toList(),
                    devices.size() > PAGE_SIZE ? devices.get(PAGE_SIZE).name() : null));
  }

  CompletableFuture<DeviceRecord> readDevice(WalletId wallet, String name) {
    return ledger
        .callHomeShard(wallet, new ListDevices(wallet, name, 1))
        .thenApply(
            page ->
                page.devices().stream()
                    .filter(device -> device.name().equals(name))
                    .findAny()
                    .orElseThrow(
                        () ->
                            new ApiException(
                                ErrorCode.NOT_FOUND,
                                "wallet " + wallet + " has no device named " + name)));
  }

  static WalletDevice describeDevice(DeviceRecord device) {
    byte[] publicKey = device.publicKey();
    DeviceStatus status = publicKey == null ? DeviceStatus.AWAITING_ENROLMENT : DeviceStatus.ACTIVE;
    return new WalletDevice(
        device.name(),
        publicKey == null ? null : DeviceId.of(new WalletKey(publicKey)),
        device.mayRefund(),
        device.revoked() ? DeviceStatus.REVOKED : status);
  }
}
