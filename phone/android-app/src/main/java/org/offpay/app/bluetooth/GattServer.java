package org.offpay.app.bluetooth;

import static java.util.Objects.requireNonNull;

import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothGatt;
import android.bluetooth.BluetoothGattCharacteristic;
import android.bluetooth.BluetoothGattDescriptor;
import android.bluetooth.BluetoothGattServer;
import android.bluetooth.BluetoothGattServerCallback;
import android.bluetooth.BluetoothGattService;
import android.bluetooth.BluetoothManager;
import android.bluetooth.BluetoothProfile;
import android.content.Context;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.offpay.radio.RadioAdapter;

/**
 * The peripheral's service and its incoming connections. Android also reports here the connections
 * of watches and of this app as a central, so only a frame creates a link.
 */
@SuppressWarnings("deprecation") // The replacement of notifyCharacteristicChanged needs Android 13.
final class GattServer extends BluetoothGattServerCallback {
  static final int DEFAULT_MTU = 23;
  static final UUID SUBSCRIPTION_DESCRIPTOR =
      UUID.fromString("00002902-0000-1000-8000-00805f9b34fb");

  private final BleThread thread;
  private final RadioAdapter.Listener listener;
  private final Runnable readyCallback;
  private final BluetoothGattCharacteristic frames =
      new BluetoothGattCharacteristic(
          RadioAdapter.FRAME_CHARACTERISTIC,
          BluetoothGattCharacteristic.PROPERTY_WRITE_NO_RESPONSE
              | BluetoothGattCharacteristic.PROPERTY_NOTIFY,
          BluetoothGattCharacteristic.PERMISSION_WRITE);
  private final Map<BluetoothDevice, Integer> mtusByDevice = new ConcurrentHashMap<>();
  private final Map<BluetoothDevice, PeripheralLink> linksByDevice = new HashMap<>();
  private @Nullable BluetoothGattServer server;
  private boolean isReady;

  private GattServer(BleThread thread, RadioAdapter.Listener listener, Runnable readyCallback) {
    this.thread = thread;
    this.listener = listener;
    this.readyCallback = readyCallback;
  }

  /** Returns null if the stack refuses. {@code readyCallback} runs once the service exists. */
  static @Nullable GattServer open(
      Context context,
      BluetoothManager manager,
      BleThread thread,
      RadioAdapter.Listener listener,
      Runnable readyCallback) {
    GattServer opened = new GattServer(thread, listener, readyCallback);
    opened.server = manager.openGattServer(context, opened);
    if (opened.server == null) {
      return null;
    }
    opened.frames.addDescriptor(
        new BluetoothGattDescriptor(
            SUBSCRIPTION_DESCRIPTOR, BluetoothGattDescriptor.PERMISSION_WRITE));
    BluetoothGattService service =
        new BluetoothGattService(
            RadioAdapter.GATT_SERVICE, BluetoothGattService.SERVICE_TYPE_PRIMARY);
    service.addCharacteristic(opened.frames);
    opened.server.addService(service);
    return opened;
  }

  boolean isReady() {
    return isReady;
  }

  void close() {
    new ArrayList<>(linksByDevice.keySet()).forEach(this::removeLink);
    requireNonNull(server).close();
  }

  @Override
  public void onServiceAdded(int status, BluetoothGattService service) {
    thread.postTask(
        () -> {
          isReady = status == BluetoothGatt.GATT_SUCCESS;
          readyCallback.run();
        });
  }

  @Override
  public void onConnectionStateChange(BluetoothDevice device, int status, int state) {
    if (state == BluetoothProfile.STATE_DISCONNECTED) {
      mtusByDevice.remove(device);
      thread.postTask(() -> removeLink(device));
    }
  }

  @Override
  public void onMtuChanged(BluetoothDevice device, int mtu) {
    mtusByDevice.put(device, mtu);
  }

  @Override
  public void onDescriptorWriteRequest(
      BluetoothDevice device,
      int requestId,
      BluetoothGattDescriptor descriptor,
      boolean isPrepared,
      boolean needsResponse,
      int offset,
      byte[] value) {
    sendResponse(device, requestId, needsResponse, isPrepared);
  }

  @Override
  public void onCharacteristicWriteRequest(
      BluetoothDevice device,
      int requestId,
      BluetoothGattCharacteristic characteristic,
      boolean isPrepared,
      boolean needsResponse,
      int offset,
      byte @Nullable [] value) {
    sendResponse(device, requestId, needsResponse, isPrepared);
    if (!isPrepared && value != null) {
      thread.postTask(
          () -> {
            thread.keepAwake();
            listener.onFrame(linksByDevice.computeIfAbsent(device, PeripheralLink::new), value);
          });
    }
  }

  /** A congested stack has queued the frame. */
  @Override
  public void onNotificationSent(BluetoothDevice device, int status) {
    thread.postTask(
        () -> {
          PeripheralLink link = linksByDevice.get(device);
          if (status != BluetoothGatt.GATT_SUCCESS
              && status != BluetoothGatt.GATT_CONNECTION_CONGESTED) {
            removeLink(device);
          } else if (link != null) {
            listener.onWritable(link);
          }
        });
  }

  private void sendResponse(
      BluetoothDevice device, int requestId, boolean needsResponse, boolean isPrepared) {
    int status = isPrepared ? BluetoothGatt.GATT_REQUEST_NOT_SUPPORTED : BluetoothGatt.GATT_SUCCESS;
    if (needsResponse) {
      thread.postTask(
          () -> requireNonNull(server).sendResponse(device, requestId, status, 0, null));
    }
  }

  private void removeLink(BluetoothDevice device) {
    PeripheralLink link = linksByDevice.remove(device);
    if (link != null) {
      listener.onClosed(link);
      thread.runTask(() -> requireNonNull(server).cancelConnection(device));
    }
  }

  private final class PeripheralLink implements RadioAdapter.Link {
    private final BluetoothDevice device;

    PeripheralLink(BluetoothDevice device) {
      this.device = device;
    }

    @Override
    public String getPeerAddress() {
      return device.getAddress();
    }

    @Override
    public int getMtu() {
      return mtusByDevice.getOrDefault(device, DEFAULT_MTU);
    }

    @Override
    public void sendFrame(byte[] frame) {
      thread.postTask(
          () -> {
            if (isOpen() && !thread.runTask(() -> notifyFrame(frame))) {
              removeLink(device);
            }
          });
    }

    @Override
    public void close() {
      thread.postTask(
          () -> {
            if (isOpen()) {
              removeLink(device);
            }
          });
    }

    private void notifyFrame(byte[] frame) {
      frames.setValue(frame);
      if (!requireNonNull(server)
          .notifyCharacteristicChanged(device, frames, /* confirm= */ false)) {
        removeLink(device);
      }
    }

    private boolean isOpen() {
      return equals(linksByDevice.get(device));
    }
  }
}
