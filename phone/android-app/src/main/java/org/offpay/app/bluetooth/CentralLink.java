package org.offpay.app.bluetooth;

import static java.util.Objects.requireNonNull;

import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothDevice;
import android.bluetooth.BluetoothGatt;
import android.bluetooth.BluetoothGattCallback;
import android.bluetooth.BluetoothGattCharacteristic;
import android.bluetooth.BluetoothGattDescriptor;
import android.bluetooth.BluetoothGattService;
import android.bluetooth.BluetoothProfile;
import android.bluetooth.BluetoothStatusCodes;
import android.content.Context;
import android.os.Build;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.radio.RadioAdapter;

/**
 * An outgoing connection: connect, request the MTU, discover, subscribe, and then move frames. Any
 * failure closes it. Its callbacks run on the adapter's thread, because before Android 13 a write
 * and a notification share the characteristic's value.
 */
@SuppressWarnings("deprecation") // The replacements need Android 13.
final class CentralLink extends BluetoothGattCallback implements RadioAdapter.Link {
  private static final int MAX_MTU = 517;

  private final String address;
  private final BleThread thread;
  private final Consumer<CentralLink> closeCallback;
  private RadioAdapter.@Nullable Listener listener;
  private @Nullable BluetoothGatt connection;
  private @Nullable BluetoothGattCharacteristic frames;
  private volatile int mtu = GattServer.DEFAULT_MTU;
  private boolean isDiscovering;

  CentralLink(String address, BleThread thread, Consumer<CentralLink> closeCallback) {
    this.address = address;
    this.thread = thread;
    this.closeCallback = closeCallback;
  }

  void connectGatt(Context context, BluetoothAdapter adapter, RadioAdapter.Listener newListener) {
    listener = newListener;
    runStep(
        BluetoothGatt.GATT_SUCCESS,
        () -> {
          connection =
              adapter
                  .getRemoteDevice(address)
                  .connectGatt(
                      context,
                      /* autoConnect= */ false,
                      this,
                      BluetoothDevice.TRANSPORT_LE,
                      BluetoothDevice.PHY_LE_1M_MASK,
                      thread.getHandler());
          return connection != null;
        });
  }

  @Override
  public String getPeerAddress() {
    return address;
  }

  @Override
  public int getMtu() {
    return mtu;
  }

  @Override
  public void sendFrame(byte[] frame) {
    thread.postTask(() -> runStep(BluetoothGatt.GATT_SUCCESS, () -> writeFrame(frame)));
  }

  /** Android has few GATT clients, and frees one only when it is closed. */
  @Override
  public void close() {
    thread.postTask(
        () -> {
          if (connection != null) {
            thread.runTask(connection::disconnect);
            thread.runTask(connection::close);
            connection = null;
          }
          if (listener != null) {
            listener.onClosed(this);
            listener = null;
          }
          closeCallback.accept(this);
        });
  }

  @Override
  public void onConnectionStateChange(BluetoothGatt gatt, int status, int state) {
    runStep(
        status,
        () -> {
          if (state != BluetoothProfile.STATE_CONNECTED) {
            return false;
          }
          gatt.requestConnectionPriority(BluetoothGatt.CONNECTION_PRIORITY_HIGH);
          return gatt.requestMtu(MAX_MTU);
        });
  }

  /** A peer may refuse the MTU, or negotiate one by itself. */
  @Override
  public void onMtuChanged(BluetoothGatt gatt, int newMtu, int status) {
    if (status == BluetoothGatt.GATT_SUCCESS) {
      mtu = newMtu;
    }
    if (!isDiscovering) {
      isDiscovering = true;
      runStep(BluetoothGatt.GATT_SUCCESS, gatt::discoverServices);
    }
  }

  @Override
  public void onServicesDiscovered(BluetoothGatt gatt, int status) {
    runStep(status, () -> subscribeToFrames(gatt));
  }

  @Override
  public void onDescriptorWrite(
      BluetoothGatt gatt, BluetoothGattDescriptor descriptor, int status) {
    runStep(status, this::reportWritable);
  }

  /** A congested stack has queued the frame. */
  @Override
  public void onCharacteristicWrite(
      BluetoothGatt gatt, BluetoothGattCharacteristic characteristic, int status) {
    runStep(
        status == BluetoothGatt.GATT_CONNECTION_CONGESTED ? BluetoothGatt.GATT_SUCCESS : status,
        this::reportWritable);
  }

  @Override
  public void onCharacteristicChanged(
      BluetoothGatt gatt, BluetoothGattCharacteristic characteristic) {
    onCharacteristicChanged(gatt, characteristic, characteristic.getValue());
  }

  @Override
  public void onCharacteristicChanged(
      BluetoothGatt gatt, BluetoothGattCharacteristic characteristic, byte[] value) {
    if (listener != null) {
      thread.keepAwake();
      listener.onFrame(this, value);
    }
  }

  private boolean subscribeToFrames(BluetoothGatt gatt) {
    BluetoothGattService service = gatt.getService(RadioAdapter.GATT_SERVICE);
    frames = service == null ? null : service.getCharacteristic(RadioAdapter.FRAME_CHARACTERISTIC);
    BluetoothGattDescriptor subscription =
        frames == null ? null : frames.getDescriptor(GattServer.SUBSCRIPTION_DESCRIPTOR);
    if (subscription == null || !gatt.setCharacteristicNotification(frames, true)) {
      return false;
    }
    byte[] value = BluetoothGattDescriptor.ENABLE_NOTIFICATION_VALUE;
    return Build.VERSION.SDK_INT >= Build.VERSION_CODES.TIRAMISU
        ? gatt.writeDescriptor(subscription, value) == BluetoothStatusCodes.SUCCESS
        : subscription.setValue(value) && gatt.writeDescriptor(subscription);
  }

  private boolean writeFrame(byte[] frame) {
    if (connection == null || frames == null) {
      return false;
    }
    int writeType = BluetoothGattCharacteristic.WRITE_TYPE_NO_RESPONSE;
    if (Build.VERSION.SDK_INT >= Build.VERSION_CODES.TIRAMISU) {
      return connection.writeCharacteristic(frames, frame, writeType)
          == BluetoothStatusCodes.SUCCESS;
    }
    frames.setWriteType(writeType);
    return frames.setValue(frame) && connection.writeCharacteristic(frames);
  }

  private boolean reportWritable() {
    requireNonNull(listener).onWritable(this);
    return true;
  }

  /** Closes the link unless {@code status} is a success and {@code step} returns true. */
  private void runStep(int status, BooleanSupplier step) {
    if (listener == null) {
      return;
    }
    thread.keepAwake();
    boolean hasReturned =
        thread.runTask(
            () -> {
              if (status != BluetoothGatt.GATT_SUCCESS || !step.getAsBoolean()) {
                close();
              }
            });
    if (!hasReturned) {
      close();
    }
  }
}
