package org.offpay.bluez;

import static java.util.Objects.requireNonNull;
import static org.offpay.bluez.BluezBus.getValue;
import static org.offpay.bluez.BluezBus.hasValue;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.freedesktop.dbus.DBusPath;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.exceptions.DBusExecutionException;
import org.freedesktop.dbus.interfaces.ObjectManager.InterfacesAdded;
import org.freedesktop.dbus.interfaces.Properties.PropertiesChanged;
import org.freedesktop.dbus.types.Variant;
import org.jspecify.annotations.Nullable;
import org.offpay.radio.RadioAdapter;

/**
 * One Bluetooth controller of a Linux machine, through BlueZ 5.62 or later. It resumes when the
 * controller is powered off and on. One process at a time may use a controller.
 */
public final class BluezAdapter implements RadioAdapter, Closeable {
  private static final String ROOT_PATH = "/org/bluez/";
  private static final DBusPath ADVERTISEMENT_PATH = new DBusPath(BluezObjects.ADVERTISEMENT_PATH);

  private final BluezBus bus;
  private final String adapterPath;
  private volatile @Nullable BluezLinks links;
  private @Nullable Advertisement advertisement;
  private List<UUID> scanFilter = List.of();
  private boolean isAdvertising;
  private boolean isScanning;

  private BluezAdapter(BluezBus bus, String adapterPath) {
    this.bus = bus;
    this.adapterPath = adapterPath;
  }

  /**
   * Opens {@code controllerName}, such as {@code hci0}, or else the first powered controller.
   *
   * @param failureHandler called, on any thread, if the adapter can no longer work
   */
  public static BluezAdapter open(
      @Nullable String controllerName, Consumer<IOException> failureHandler) throws IOException {
    BluezBus bus = BluezBus.connect(failureHandler);
    try {
      String path =
          controllerName != null
              ? ROOT_PATH + controllerName
              : bus.findPath(ROOT_PATH, BluezApi.ADAPTER, found -> hasValue(found, "Powered", true))
                  .orElse(ROOT_PATH + "hci0");
      if (!hasValue(bus.readProperties(path, BluezApi.ADAPTER), "Powered", true)) {
        throw new DBusException(path + " is absent or powered off; see 'bluetoothctl show'");
      }
      return new BluezAdapter(bus, path);
    } catch (DBusException | DBusExecutionException e) {
      bus.close();
      throw new IOException("cannot use the Bluetooth controller", e);
    }
  }

  @Override
  public void start(Listener listener) {
    BluezLinks newLinks =
        new BluezLinks(bus, adapterPath, listener, () -> runWhilePowered(this::updateScan));
    links = newLinks;
    bus.submitStep(
        () -> {
          bus.subscribe(PropertiesChanged.class, signal -> acceptChange(listener, signal));
          bus.subscribe(
              InterfacesAdded.class,
              signal -> {
                Map<String, Variant<?>> device = signal.getInterfaces().get(BluezApi.DEVICE);
                if (device != null) {
                  reportDevice(listener, signal.getSignalSource().getPath(), device);
                }
              });
          bus.getConnection().exportObject(new BluezObjects.GattApplication());
          bus.getConnection()
              .exportObject(
                  new BluezObjects.FrameCharacteristic(
                      (frame, options) ->
                          bus.submitStep(() -> newLinks.acceptWrite(frame, options))));
          bus.getObject(adapterPath, BluezApi.GattManager.class)
              .RegisterApplication(new DBusPath(BluezObjects.APPLICATION_PATH), Map.of());
        });
  }

  @Override
  public void setAdvertisement(@Nullable Advertisement newAdvertisement) {
    bus.submitStep(
        () -> {
          advertisement = newAdvertisement;
          runWhilePowered(this::restartAdvertisement);
        });
  }

  @Override
  public void setScanFilter(List<UUID> services) {
    bus.submitStep(
        () -> {
          scanFilter = services;
          runWhilePowered(this::restartScan);
        });
  }

  @Override
  public Link connectToPeer(String address) {
    return requireNonNull(links).connectToPeer(address);
  }

  @Override
  public void close() throws IOException {
    bus.close();
  }

  private void acceptChange(Listener listener, PropertiesChanged signal) throws DBusException {
    String path = signal.getPath();
    Map<String, Variant<?>> changes = signal.getPropertiesChanged();
    if (path.equals(adapterPath) && hasValue(changes, "Powered", false)) {
      requireNonNull(links).endLinks();
    } else if (path.equals(adapterPath) && hasValue(changes, "Powered", true)) {
      runWhilePowered(this::restartAdvertisement);
      runWhilePowered(this::restartScan);
    } else if (signal.getInterfaceName().equals(BluezApi.DEVICE)
        && !scanFilter.isEmpty()
        && (changes.containsKey("RSSI") || changes.containsKey("UUIDs"))) {
      reportDevice(listener, path, bus.readProperties(path, BluezApi.DEVICE));
    }
    requireNonNull(links).acceptChange(path, changes);
  }

  /** A device has a signal strength only if the current scan has found it. */
  private void reportDevice(Listener listener, String path, Map<String, Variant<?>> device) {
    if (path.startsWith(adapterPath + "/")
        && getValue(device, "RSSI") instanceof Number signalDbm
        && getValue(device, "UUIDs") instanceof List<?> uuids) {
      // After a connection, BlueZ lists the device's GATT services instead of its advertisement's.
      boolean wasConnected = uuids.contains(GATT_SERVICE.toString());
      scanFilter.stream()
          .filter(service -> wasConnected || uuids.contains(service.toString()))
          .findFirst()
          .ifPresent(
              service ->
                  listener.onAdvertisement(
                      BluezLinks.getAddress(path), service, signalDbm.intValue()));
    }
  }

  /** A step that fails for lack of power is repeated when the power returns. */
  private void runWhilePowered(BluezBus.Step step) throws DBusException {
    try {
      step.run();
    } catch (DBusExecutionException e) {
      if (!hasValue(bus.readProperties(adapterPath, BluezApi.ADAPTER), "Powered", false)) {
        throw e;
      }
    }
  }

  private void restartAdvertisement() throws DBusException {
    BluezApi.AdvertisingManager manager =
        bus.getObject(adapterPath, BluezApi.AdvertisingManager.class);
    if (isAdvertising) {
      isAdvertising = false;
      stopIfStarted(() -> manager.UnregisterAdvertisement(ADVERTISEMENT_PATH));
    }
    bus.getConnection().unExportObject(BluezObjects.ADVERTISEMENT_PATH);
    if (advertisement != null) {
      bus.getConnection().exportObject(new BluezObjects.AdvertisementProperties(advertisement));
      manager.RegisterAdvertisement(ADVERTISEMENT_PATH, Map.of());
      isAdvertising = true;
    }
  }

  private void restartScan() throws DBusException {
    stopScan();
    if (!scanFilter.isEmpty()) {
      requireNonNull(links).removeContactedDevices();
    }
    updateScan();
  }

  /** Linux begins a connection only after the current 10 s of a scan, unless the scan stops. */
  private void updateScan() throws DBusException {
    if (scanFilter.isEmpty() || requireNonNull(links).isConnecting()) {
      stopScan();
    } else if (!isScanning) {
      BluezApi.Adapter adapter = bus.getObject(adapterPath, BluezApi.Adapter.class);
      List<String> uuids = scanFilter.stream().map(UUID::toString).toList();
      adapter.SetDiscoveryFilter(
          Map.of("Transport", new Variant<>("le"), "UUIDs", new Variant<>(uuids, "as")));
      adapter.StartDiscovery();
      isScanning = true;
    }
  }

  private void stopScan() throws DBusException {
    if (isScanning) {
      isScanning = false;
      stopIfStarted(bus.getObject(adapterPath, BluezApi.Adapter.class)::StopDiscovery);
    }
  }

  private static void stopIfStarted(Runnable stopCall) {
    try {
      stopCall.run();
    } catch (DBusExecutionException alreadyStopped) {
      // BlueZ has ended it, for example because the controller was powered off.
    }
  }
}
