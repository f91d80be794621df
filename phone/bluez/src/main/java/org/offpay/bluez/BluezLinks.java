package org.offpay.bluez;

import static java.util.Objects.requireNonNull;
import static org.offpay.bluez.BluezBus.getValue;
import static org.offpay.bluez.BluezBus.hasValue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.freedesktop.dbus.DBusPath;
import org.freedesktop.dbus.exceptions.DBusException;
import org.freedesktop.dbus.exceptions.DBusExecutionException;
import org.freedesktop.dbus.interfaces.Properties.PropertiesChanged;
import org.freedesktop.dbus.types.Variant;
import org.jspecify.annotations.Nullable;
import org.offpay.radio.RadioAdapter;

/** The links of one controller, by the path of their device. Its state is the bus thread's. */
final class BluezLinks {
  private static final int MIN_MTU = 23;
  private static final Map<String, Variant<?>> WRITE_OPTIONS =
      Map.of("type", new Variant<>("command"));

  private final BluezBus bus;
  private final String adapterPath;
  private final RadioAdapter.Listener listener;
  private final BluezBus.Step connectingCallback;
  private final Map<String, CentralLink> centralLinks = new HashMap<>();
  private final Map<String, PeripheralLink> peripheralLinks = new HashMap<>();

  /** BlueZ takes 2 s to disconnect, and would end a link that is opened in that time. */
  private final Set<String> disconnectingDevices = new HashSet<>();

  private final Set<String> contactedDevices = new HashSet<>();

  /** {@code connectingCallback} runs whenever {@link #isConnecting} may have changed. */
  BluezLinks(
      BluezBus bus,
      String adapterPath,
      RadioAdapter.Listener listener,
      BluezBus.Step connectingCallback) {
    this.connectingCallback = connectingCallback;
    this.bus = bus;
    this.adapterPath = adapterPath;
    this.listener = listener;
  }

  static String getAddress(String devicePath) {
    return devicePath.substring(devicePath.indexOf("dev_") + "dev_".length()).replace('_', ':');
  }

  /** Any thread may call this. */
  RadioAdapter.Link connectToPeer(String address) {
    CentralLink link = new CentralLink(adapterPath + "/dev_" + address.replace(':', '_'));
    bus.submitStep(
        () -> {
          centralLinks.put(link.devicePath, link);
          connectingCallback.run();
          link.connectIfIdle();
        });
    return link;
  }

  boolean isConnecting() {
    return centralLinks.values().stream().anyMatch(link -> link.framePath == null);
  }

  void acceptWrite(byte[] frame, Map<String, Variant<?>> options) {
    if (getValue(options, "device") instanceof DBusPath device
        && !disconnectingDevices.contains(device.getPath())) {
      PeripheralLink link = peripheralLinks.computeIfAbsent(device.getPath(), PeripheralLink::new);
      link.mtu = readMtu(options, "mtu");
      listener.onFrame(link, frame);
    }
  }

  void acceptChange(String path, Map<String, Variant<?>> changes) {
    if (hasValue(changes, "Connected", false)) {
      listLinks().stream().filter(link -> link.devicePath.equals(path)).forEach(BluezLink::end);
    }
    for (CentralLink link : List.copyOf(centralLinks.values())) {
      if (path.equals(link.devicePath) && hasValue(changes, "ServicesResolved", true)) {
        link.submitStep(link::subscribeIfResolved);
      } else if (path.equals(link.framePath) && changes.containsKey("Value")) {
        listener.onFrame(link, convertToBytes(requireNonNull(getValue(changes, "Value"))));
      }
    }
  }

  void endLinks() {
    listLinks().forEach(BluezLink::end);
  }

  /** BlueZ keeps each device that it has connected to, and a relay meets thousands. */
  void removeContactedDevices() throws DBusException {
    for (String path : List.copyOf(contactedDevices)) {
      Map<String, Variant<?>> device = bus.readProperties(path, BluezApi.DEVICE);
      if (!hasValue(device, "Connected", true) && !centralLinks.containsKey(path)) {
        contactedDevices.remove(path);
        try {
          if (hasValue(device, "Paired", false)) {
            bus.getObject(adapterPath, BluezApi.Adapter.class).RemoveDevice(new DBusPath(path));
          }
        } catch (DBusExecutionException alreadyRemoved) {
          // The next scan creates the device again in either case.
        }
      }
    }
  }

  private List<BluezLink> listLinks() {
    List<BluezLink> links = new ArrayList<>(centralLinks.values());
    links.addAll(peripheralLinks.values());
    return links;
  }

  private static int readMtu(Map<String, Variant<?>> properties, String name) {
    return getValue(properties, name) instanceof Number mtu ? mtu.intValue() : MIN_MTU;
  }

  /** dbus-java decodes a byte array inside a variant as a list. */
  private static byte[] convertToBytes(Object value) {
    if (value instanceof byte[] bytes) {
      return bytes;
    }
    List<?> items = (List<?>) value;
    byte[] bytes = new byte[items.size()];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (Byte) items.get(index);
    }
    return bytes;
  }

  private abstract class BluezLink implements RadioAdapter.Link {
    final String devicePath;
    volatile int mtu = MIN_MTU;
    private boolean hasEnded;

    BluezLink(String devicePath) {
      this.devicePath = devicePath;
    }

    abstract void writeFrame(byte[] frame) throws DBusException;

    @Override
    public final String getPeerAddress() {
      return getAddress(devicePath);
    }

    @Override
    public final int getMtu() {
      return mtu;
    }

    @Override
    public final void sendFrame(byte[] frame) {
      submitStep(
          () -> {
            writeFrame(frame);
            listener.onWritable(this);
          });
    }

    @Override
    public final void close() {
      submitStep(this::disconnect);
    }

    /** Runs {@code step} unless the link has ended. Its failure ends only this link. */
    final void submitStep(BluezBus.Step step) {
      bus.submitStep(
          () -> {
            if (!hasEnded) {
              step.run();
            }
          },
          failure -> close());
    }

    final void end() {
      hasEnded = true;
      centralLinks.remove(devicePath, this);
      peripheralLinks.remove(devicePath, this);
      listener.onClosed(this);
      bus.submitStep(connectingCallback);
    }

    private void disconnect() throws DBusException {
      end();
      // Both roles share one connection to a device.
      if (!centralLinks.containsKey(devicePath)
          && !peripheralLinks.containsKey(devicePath)
          && disconnectingDevices.add(devicePath)) {
        bus.callAsync(
            bus.getObject(devicePath, BluezApi.Device.class),
            "Disconnect",
            ignoredError -> {
              disconnectingDevices.remove(devicePath);
              CentralLink waiting = centralLinks.get(devicePath);
              if (waiting != null) {
                waiting.connectIfIdle();
              }
            });
      }
    }
  }

  private final class PeripheralLink extends BluezLink {
    PeripheralLink(String devicePath) {
      super(devicePath);
    }

    /** BlueZ notifies every subscribed central, and the frame's channel id selects one. */
    @Override
    void writeFrame(byte[] frame) throws DBusException {
      Map<String, Variant<?>> changes = Map.of("Value", new Variant<>(frame));
      bus.getConnection()
          .sendMessage(
              new PropertiesChanged(
                  BluezObjects.FRAME_PATH, BluezApi.CHARACTERISTIC, changes, List.of()));
    }
  }

  private final class CentralLink extends BluezLink {
    private @Nullable String framePath;
    private BluezApi.@Nullable Characteristic characteristic;

    CentralLink(String devicePath) {
      super(devicePath);
    }

    void connectIfIdle() {
      if (!disconnectingDevices.contains(devicePath)) {
        contactedDevices.add(devicePath);
        // After an error the device may still be connected, by this process or by its peer.
        submitStep(
            () ->
                bus.callAsync(
                    bus.getObject(devicePath, BluezApi.Device.class),
                    "Connect",
                    ignoredError -> submitStep(this::subscribeIfResolved)));
      }
    }

    void subscribeIfResolved() throws DBusException {
      Map<String, Variant<?>> device = bus.readProperties(devicePath, BluezApi.DEVICE);
      if (!hasValue(device, "Connected", true)) {
        close();
      } else if (hasValue(device, "ServicesResolved", true) && framePath == null) {
        String uuid = RadioAdapter.FRAME_CHARACTERISTIC.toString();
        framePath =
            bus.findPath(
                    devicePath, BluezApi.CHARACTERISTIC, found -> hasValue(found, "UUID", uuid))
                .orElseThrow(() -> new DBusException(devicePath + " lacks characteristic " + uuid));
        bus.submitStep(connectingCallback);
        mtu = readMtu(bus.readProperties(framePath, BluezApi.CHARACTERISTIC), "MTU");
        characteristic = bus.getObject(framePath, BluezApi.Characteristic.class);
        bus.callAsync(
            characteristic,
            "StartNotify",
            error -> submitStep(error == null ? () -> listener.onWritable(this) : this::close));
      }
    }

    @Override
    void writeFrame(byte[] frame) {
      requireNonNull(characteristic).WriteValue(frame, WRITE_OPTIONS);
    }
  }
}
