package org.offpay.bluez;

import java.util.Map;
import org.freedesktop.dbus.DBusPath;
import org.freedesktop.dbus.annotations.DBusInterfaceName;
import org.freedesktop.dbus.interfaces.DBusInterface;
import org.freedesktop.dbus.types.Variant;

/** The part of BlueZ's API in use. D-Bus dictates the names, and dbus-java needs them public. */
public final class BluezApi {
  static final String BUS_NAME = "org.bluez";
  static final String ADAPTER = "org.bluez.Adapter1";
  static final String DEVICE = "org.bluez.Device1";
  static final String CHARACTERISTIC = "org.bluez.GattCharacteristic1";

  private BluezApi() {}

  @DBusInterfaceName(ADAPTER)
  public interface Adapter extends DBusInterface {
    void SetDiscoveryFilter(Map<String, Variant<?>> filter);

    void StartDiscovery();

    void StopDiscovery();

    void RemoveDevice(DBusPath device);
  }

  @DBusInterfaceName(DEVICE)
  public interface Device extends DBusInterface {
    void Connect();

    void Disconnect();
  }

  @DBusInterfaceName("org.bluez.GattManager1")
  public interface GattManager extends DBusInterface {
    void RegisterApplication(DBusPath application, Map<String, Variant<?>> options);
  }

  @DBusInterfaceName("org.bluez.LEAdvertisingManager1")
  public interface AdvertisingManager extends DBusInterface {
    void RegisterAdvertisement(DBusPath advertisement, Map<String, Variant<?>> options);

    void UnregisterAdvertisement(DBusPath advertisement);
  }

  @DBusInterfaceName(CHARACTERISTIC)
  public interface Characteristic extends DBusInterface {
    void WriteValue(byte[] value, Map<String, Variant<?>> options);

    void StartNotify();

    void StopNotify();
  }
}
