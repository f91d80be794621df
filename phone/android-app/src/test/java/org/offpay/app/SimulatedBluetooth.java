package org.offpay.app;

import static org.robolectric.Shadows.shadowOf;

import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothGatt;
import android.bluetooth.BluetoothGattCallback;
import android.bluetooth.BluetoothGattCharacteristic;
import android.bluetooth.BluetoothGattDescriptor;
import android.bluetooth.BluetoothGattServer;
import android.bluetooth.BluetoothGattServerCallback;
import android.bluetooth.BluetoothGattService;
import android.bluetooth.BluetoothProfile;
import android.bluetooth.BluetoothStatusCodes;
import android.bluetooth.le.AdvertiseCallback;
import android.bluetooth.le.AdvertiseData;
import android.bluetooth.le.AdvertiseSettings;
import android.bluetooth.le.BluetoothLeAdvertiser;
import android.bluetooth.le.BluetoothLeScanner;
import android.bluetooth.le.ScanCallback;
import android.bluetooth.le.ScanFilter;
import android.bluetooth.le.ScanRecord;
import android.bluetooth.le.ScanResult;
import android.bluetooth.le.ScanSettings;
import android.os.Build;
import android.os.Handler;
import android.os.Looper;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.annotation.RealObject;
import org.robolectric.shadows.ShadowBluetoothGatt;
import org.robolectric.shadows.ShadowBluetoothGattServer;
import org.robolectric.shadows.ShadowBluetoothLeAdvertiser;
import org.robolectric.shadows.ShadowBluetoothLeScanner;

/**
 * Connects the adapters in this process, which Robolectric's own shadows do not. Each adapter's
 * thread is one device. It enforces what Android documents: one outstanding write or notification,
 * notifications only after a subscription, and values of at most MTU - 3 bytes.
 */
@SuppressWarnings("deprecation")
public final class SimulatedBluetooth {
  private static final int SUPERVISION_TIMEOUT_STATUS = 8;

  static volatile SimulatedBluetooth current;

  volatile int maxMtu = 185;

  /** While set, a frame of more bytes than this from a central ends its connection. */
  volatile int maxWrittenByteCount = Integer.MAX_VALUE;

  final Set<BluetoothGatt> openClients = ConcurrentHashMap.newKeySet();

  private final Map<Looper, Node> nodes = new LinkedHashMap<>();
  private final List<Connection> connections = new ArrayList<>();

  private static final class Node {
    BluetoothDevice device;
    Handler handler;
    BluetoothGattServerCallback serverCallback;
    BluetoothGattService service;
    UUID advertised;
    ScanCallback scanCallback;
    List<ScanFilter> scanFilters;
  }

  private static final class Connection {
    BluetoothGatt client;
    Node central;
    Node peripheral;
    int mtu = 23;
    int writtenByteCount;
    boolean isSubscribed;
    boolean isWriting;
    boolean isNotifying;

    BluetoothGattCallback getCallback() {
      return shadowOf(client).getGattCallback();
    }

    byte[] truncateValue(byte[] value) {
      return Arrays.copyOf(value, Math.min(value.length, mtu - 3));
    }
  }

  SimulatedBluetooth() {
    current = this;
  }

  synchronized long countAdvertisers() {
    return nodes.values().stream().filter(node -> node.advertised != null).count();
  }

  private synchronized Node getCallingNode() {
    return nodes.computeIfAbsent(
        Looper.myLooper(),
        looper -> {
          Node node = new Node();
          node.handler = new Handler(looper);
          node.device =
              BluetoothAdapter.getDefaultAdapter()
                  .getRemoteDevice("40:00:00:00:00:%02X".formatted(nodes.size()));
          shadowOf(node.device).setGattConnectionInterceptor(client -> connectClient(client, node));
          return node;
        });
  }

  private synchronized void reportAdvertisements() {
    for (Node scanner : nodes.values()) {
      for (Node peer : nodes.values()) {
        if (scanner.scanCallback == null || peer.advertised == null || peer.equals(scanner)) {
          continue;
        }
        ByteBuffer record =
            ByteBuffer.allocate(18).order(ByteOrder.LITTLE_ENDIAN).put((byte) 17).put((byte) 7);
        record
            .putLong(peer.advertised.getLeastSignificantBits())
            .putLong(peer.advertised.getMostSignificantBits());
        ScanResult result =
            new ScanResult(peer.device, ScanRecord.parseFromBytes(record.array()), -50, 0);
        if (scanner.scanFilters.stream().anyMatch(filter -> filter.matches(result))) {
          scanner.scanCallback.onScanResult(ScanSettings.CALLBACK_TYPE_ALL_MATCHES, result);
        }
      }
    }
  }

  private synchronized void connectClient(BluetoothGatt client, Node peripheral) {
    Connection connection = new Connection();
    connection.client = client;
    connection.central = getCallingNode();
    connection.peripheral = peripheral;
    connections.add(connection);
    openClients.add(client);
    connection.central.handler.post(
        () ->
            connection
                .getCallback()
                .onConnectionStateChange(client, 0, BluetoothProfile.STATE_CONNECTED));
  }

  private synchronized void endConnection(Connection connection) {
    if (connections.remove(connection)) {
      int state = BluetoothProfile.STATE_DISCONNECTED;
      connection.peripheral.serverCallback.onConnectionStateChange(
          connection.central.device, 0, state);
      connection.central.handler.post(
          () ->
              connection
                  .getCallback()
                  .onConnectionStateChange(connection.client, SUPERVISION_TIMEOUT_STATUS, state));
    }
  }

  /** Returns false if there is no such connection, or if {@code step} refuses. */
  private synchronized boolean runStep(Predicate<Connection> filter, Predicate<Connection> step) {
    return connections.stream().filter(filter).findFirst().filter(step).isPresent();
  }

  private boolean writeFrame(
      Connection connection, BluetoothGattCharacteristic frames, byte[] value) {
    if (connection.isWriting) {
      return false;
    }
    connection.writtenByteCount += value.length;
    if (connection.writtenByteCount > maxWrittenByteCount) {
      endConnection(connection);
      return true;
    }
    connection.isWriting = true;
    connection.peripheral.serverCallback.onCharacteristicWriteRequest(
        connection.central.device, 1, frames, false, false, 0, connection.truncateValue(value));
    return connection.central.handler.post(
        () -> {
          connection.isWriting = false;
          connection.getCallback().onCharacteristicWrite(connection.client, frames, 0);
        });
  }

  private static boolean notifyFrame(Connection connection, byte[] value) {
    if (connection.isNotifying || !connection.isSubscribed) {
      return false;
    }
    connection.isNotifying = true;
    byte[] sent = connection.truncateValue(value);
    BluetoothGattCharacteristic frames =
        copyService(connection.peripheral.service).getCharacteristics().get(0);
    connection.central.handler.post(
        () -> {
          if (Build.VERSION.SDK_INT >= Build.VERSION_CODES.TIRAMISU) {
            connection.getCallback().onCharacteristicChanged(connection.client, frames, sent);
          } else {
            frames.setValue(sent);
            connection.getCallback().onCharacteristicChanged(connection.client, frames);
          }
        });
    return connection.peripheral.handler.post(
        () -> {
          connection.isNotifying = false;
          connection.peripheral.serverCallback.onNotificationSent(connection.central.device, 0);
        });
  }

  private static BluetoothGattService copyService(BluetoothGattService service) {
    BluetoothGattService copy = new BluetoothGattService(service.getUuid(), service.getType());
    for (BluetoothGattCharacteristic original : service.getCharacteristics()) {
      BluetoothGattCharacteristic characteristic =
          new BluetoothGattCharacteristic(original.getUuid(), original.getProperties(), 0);
      original
          .getDescriptors()
          .forEach(
              descriptor ->
                  characteristic.addDescriptor(
                      new BluetoothGattDescriptor(descriptor.getUuid(), 0)));
      copy.addCharacteristic(characteristic);
    }
    return copy;
  }

  @Implements(BluetoothLeAdvertiser.class)
  public static class AdvertiserShadow extends ShadowBluetoothLeAdvertiser {
    @Implementation
    @Override
    protected void startAdvertising(
        AdvertiseSettings settings, AdvertiseData data, AdvertiseCallback callback) {
      current.getCallingNode().advertised = data.getServiceUuids().get(0).getUuid();
      current.reportAdvertisements();
    }

    @Implementation
    protected void stopAdvertising(AdvertiseCallback callback) {
      current.getCallingNode().advertised = null;
    }
  }

  @Implements(BluetoothLeScanner.class)
  public static class ScannerShadow extends ShadowBluetoothLeScanner {
    @Implementation
    @Override
    protected void startScan(
        List<ScanFilter> filters, ScanSettings settings, ScanCallback callback) {
      synchronized (current) {
        current.getCallingNode().scanFilters = filters;
        current.getCallingNode().scanCallback = callback;
      }
      current.reportAdvertisements();
    }

    @Implementation
    @Override
    protected void stopScan(ScanCallback callback) {
      synchronized (current) {
        current.getCallingNode().scanCallback = null;
      }
    }
  }

  @Implements(BluetoothGatt.class)
  public static class ClientShadow extends ShadowBluetoothGatt {
    @RealObject private BluetoothGatt client;
    private BluetoothGattService service;

    @Implementation
    @Override
    protected boolean requestMtu(int mtu) {
      return runStep(
          connection -> {
            connection.mtu = Math.min(mtu, current.maxMtu);
            connection.peripheral.serverCallback.onMtuChanged(
                connection.central.device, connection.mtu);
            return connection.central.handler.post(
                () -> getGattCallback().onMtuChanged(client, connection.mtu, 0));
          });
    }

    @Implementation
    @Override
    protected boolean discoverServices() {
      return runStep(
          connection -> {
            service = copyService(connection.peripheral.service);
            return connection.central.handler.post(
                () -> getGattCallback().onServicesDiscovered(client, 0));
          });
    }

    @Implementation
    @Override
    protected BluetoothGattService getService(UUID uuid) {
      return service.getUuid().equals(uuid) ? service : null;
    }

    @Implementation
    @Override
    protected boolean setCharacteristicNotification(
        BluetoothGattCharacteristic characteristic, boolean isEnabled) {
      return true;
    }

    @Implementation
    @Override
    protected boolean writeDescriptor(BluetoothGattDescriptor descriptor) {
      return writeDescriptor(descriptor, descriptor.getValue()) == 0;
    }

    @Implementation(minSdk = Build.VERSION_CODES.TIRAMISU)
    @Override
    protected int writeDescriptor(BluetoothGattDescriptor descriptor, byte[] value) {
      return convertStatus(
          runStep(
              connection -> {
                connection.isSubscribed =
                    Arrays.equals(value, BluetoothGattDescriptor.ENABLE_NOTIFICATION_VALUE);
                return connection.central.handler.post(
                    () -> getGattCallback().onDescriptorWrite(client, descriptor, 0));
              }));
    }

    @Implementation
    @Override
    protected boolean writeCharacteristic(BluetoothGattCharacteristic frames) {
      return writeCharacteristic(frames, frames.getValue(), frames.getWriteType()) == 0;
    }

    @Implementation(minSdk = Build.VERSION_CODES.TIRAMISU)
    @Override
    protected int writeCharacteristic(
        BluetoothGattCharacteristic frames, byte[] value, int writeType) {
      return convertStatus(runStep(connection -> current.writeFrame(connection, frames, value)));
    }

    @Implementation
    @Override
    protected void disconnect() {
      runStep(
          connection -> {
            current.endConnection(connection);
            return true;
          });
    }

    @Implementation
    @Override
    protected void close() {
      current.openClients.remove(client);
    }

    private boolean runStep(Predicate<Connection> step) {
      return current.runStep(connection -> connection.client.equals(client), step);
    }

    private static int convertStatus(boolean isSuccess) {
      return isSuccess
          ? BluetoothStatusCodes.SUCCESS
          : BluetoothStatusCodes.ERROR_GATT_WRITE_REQUEST_BUSY;
    }
  }

  @Implements(BluetoothGattServer.class)
  public static class ServerShadow extends ShadowBluetoothGattServer {
    @Implementation
    @Override
    protected boolean addService(BluetoothGattService service) {
      current.getCallingNode().service = service;
      current.getCallingNode().serverCallback = getGattServerCallback();
      getGattServerCallback().onServiceAdded(0, service);
      return true;
    }

    @Implementation
    protected boolean notifyCharacteristicChanged(
        BluetoothDevice device, BluetoothGattCharacteristic frames, boolean needsConfirmation) {
      Node peripheral = current.getCallingNode();
      return current.runStep(
          connection ->
              connection.peripheral.equals(peripheral) && connection.central.device.equals(device),
          connection -> notifyFrame(connection, frames.getValue()));
    }

    /** On Android it does not end a connection that the peer has opened. */
    @Implementation
    @Override
    protected void cancelConnection(BluetoothDevice device) {}
  }
}
