package org.offpay.bluez;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.freedesktop.dbus.DBusPath;
import org.freedesktop.dbus.interfaces.ObjectManager;
import org.freedesktop.dbus.interfaces.Properties;
import org.freedesktop.dbus.types.UInt32;
import org.freedesktop.dbus.types.Variant;
import org.jspecify.annotations.Nullable;
import org.offpay.radio.RadioAdapter;

/** The D-Bus objects that BlueZ calls. dbus-java needs them public. */
public final class BluezObjects {
  static final String APPLICATION_PATH = "/org/offpay/gatt";
  static final String SERVICE_PATH = APPLICATION_PATH + "/service";
  static final String FRAME_PATH = SERVICE_PATH + "/frame";
  static final String ADVERTISEMENT_PATH = "/org/offpay/advertisement";

  private BluezObjects() {}

  /** Describes the GATT service. */
  public static final class GattApplication implements ObjectManager {
    @Override
    public String getObjectPath() {
      return APPLICATION_PATH;
    }

    @Override
    public Map<DBusPath, Map<String, Map<String, Variant<?>>>> GetManagedObjects() {
      Map<String, Variant<?>> service =
          Map.of(
              "UUID", new Variant<>(RadioAdapter.GATT_SERVICE.toString()),
              "Primary", new Variant<>(true));
      Map<String, Variant<?>> characteristic =
          Map.of(
              "UUID", new Variant<>(RadioAdapter.FRAME_CHARACTERISTIC.toString()),
              "Service", new Variant<>(new DBusPath(SERVICE_PATH)),
              "Flags", new Variant<>(List.of("write-without-response", "notify"), "as"));
      return Map.of(
          new DBusPath(SERVICE_PATH), Map.of("org.bluez.GattService1", service),
          new DBusPath(FRAME_PATH), Map.of(BluezApi.CHARACTERISTIC, characteristic));
    }
  }

  /** Passes each write to {@code writeHandler}, with options that name its device and MTU. */
  public static final class FrameCharacteristic implements BluezApi.Characteristic {
    private final BiConsumer<byte[], Map<String, Variant<?>>> writeHandler;

    FrameCharacteristic(BiConsumer<byte[], Map<String, Variant<?>>> writeHandler) {
      this.writeHandler = writeHandler;
    }

    @Override
    public String getObjectPath() {
      return FRAME_PATH;
    }

    @Override
    public void WriteValue(byte[] value, Map<String, Variant<?>> options) {
      writeHandler.accept(value, options);
    }

    @Override
    public void StartNotify() {}

    @Override
    public void StopNotify() {}
  }

  /** An {@code org.bluez.LEAdvertisement1}. */
  public static final class AdvertisementProperties implements Properties {
    private final Map<String, Variant<?>> values;

    AdvertisementProperties(RadioAdapter.Advertisement advertisement) {
      Variant<?> interval = new Variant<>(new UInt32(advertisement.intervalMillis()));
      values =
          Map.of(
              "Type", new Variant<>("peripheral"),
              "Discoverable", new Variant<>(true),
              "MinInterval", interval,
              "MaxInterval", interval,
              "ServiceUUIDs", new Variant<>(List.of(advertisement.service().toString()), "as"));
    }

    @Override
    public String getObjectPath() {
      return ADVERTISEMENT_PATH;
    }

    @Override
    public Map<String, Variant<?>> GetAll(String interfaceName) {
      return values;
    }

    @Override
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public <A> @Nullable A Get(String interfaceName, String propertyName) {
      return (A) values.get(propertyName);
    }

    @Override
    public <A> void Set(String interfaceName, String propertyName, A value) {}
  }
}
