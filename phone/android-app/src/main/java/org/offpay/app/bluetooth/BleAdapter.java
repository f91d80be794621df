package org.offpay.app.bluetooth;

import static java.util.Objects.requireNonNull;

import android.Manifest;
import android.bluetooth.BluetoothAdapter;
import android.bluetooth.BluetoothManager;
import android.bluetooth.le.AdvertiseCallback;
import android.bluetooth.le.AdvertiseData;
import android.bluetooth.le.AdvertiseSettings;
import android.bluetooth.le.BluetoothLeAdvertiser;
import android.bluetooth.le.BluetoothLeScanner;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.content.pm.PackageManager;
import android.os.Build;
import android.os.ParcelUuid;
import android.util.Log;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.offpay.radio.RadioAdapter;
import org.offpay.relay.link.Link;

/**
 * Android's Bluetooth LE stack. While Bluetooth is off or not permitted it is silent, and resumes
 * the requested advertisement and scan afterwards. All state belongs to its own thread.
 */
public final class BleAdapter implements RadioAdapter, AutoCloseable {
  private static final int MAX_LOW_LATENCY_INTERVAL_MILLIS = 100;

  private final Context context;
  private final @Nullable BluetoothManager manager;
  private final BleThread thread;
  private final Set<CentralLink> centralLinks = new HashSet<>();
  private final BroadcastReceiver stateReceiver =
      new BroadcastReceiver() {
        @Override
        public void onReceive(Context sameContext, Intent intent) {
          refreshState();
        }
      };
  private @Nullable Listener listener;
  private @Nullable GattServer server;
  private @Nullable Advertisement advertisement;
  private List<UUID> scanFilter = List.of();
  private @Nullable Runnable advertisementStopper;
  private @Nullable Runnable scanStopper;

  public BleAdapter(Context context) {
    this.context = context;
    manager = context.getSystemService(BluetoothManager.class);
    thread = new BleThread(context);
    context.registerReceiver(
        stateReceiver, new IntentFilter(BluetoothAdapter.ACTION_STATE_CHANGED));
  }

  /** Returns the runtime permissions that it needs on this version of Android. */
  public static List<String> listPermissions() {
    return Build.VERSION.SDK_INT >= Build.VERSION_CODES.S
        ? List.of(
            Manifest.permission.BLUETOOTH_SCAN,
            Manifest.permission.BLUETOOTH_ADVERTISE,
            Manifest.permission.BLUETOOTH_CONNECT)
        : List.of(Manifest.permission.ACCESS_FINE_LOCATION);
  }

  public static boolean isPermitted(Context context) {
    return listPermissions().stream()
        .allMatch(name -> context.checkSelfPermission(name) == PackageManager.PERMISSION_GRANTED);
  }

  public boolean isSupported() {
    return manager != null && manager.getAdapter() != null;
  }

  public boolean isUsable() {
    return isSupported() && isPermitted(context) && getPlatformAdapter().isEnabled();
  }

  /** Call it after a permission was granted, which Android does not broadcast. */
  public void refreshState() {
    thread.postTask(
        () -> {
          if (!isUsable()) {
            stopAll();
          } else if (server == null && listener != null) {
            server =
                GattServer.open(
                    context, requireNonNull(manager), thread, listener, this::applyAdvertisement);
            applyScanFilter();
          }
        });
  }

  @Override
  public void start(Listener newListener) {
    thread.postTask(() -> listener = newListener);
    refreshState();
  }

  @Override
  public void setAdvertisement(@Nullable Advertisement newAdvertisement) {
    thread.postTask(
        () -> {
          advertisement = newAdvertisement;
          applyAdvertisement();
        });
  }

  @Override
  public void setScanFilter(List<UUID> services) {
    thread.postTask(
        () -> {
          scanFilter = services;
          applyScanFilter();
        });
  }

  @Override
  public Link connectToPeer(String address) {
    CentralLink link = new CentralLink(address, thread, centralLinks::remove);
    thread.postTask(
        () -> {
          centralLinks.add(link);
          link.connectGatt(context, getPlatformAdapter(), requireNonNull(listener));
        });
    return link;
  }

  @Override
  public void close() {
    context.unregisterReceiver(stateReceiver);
    thread.postTask(this::stopAll);
    thread.close();
  }

  private void stopAll() {
    new ArrayList<>(centralLinks).forEach(CentralLink::close);
    if (server != null) {
      thread.runTask(server::close);
      server = null;
    }
    applyAdvertisement();
    applyScanFilter();
  }

  /** Android gives each new advertisement a new private address. */
  private void applyAdvertisement() {
    thread.runTask(advertisementStopper);
    advertisementStopper = null;
    if (advertisement == null || server == null || !server.isReady()) {
      return;
    }
    BluetoothLeAdvertiser advertiser = getPlatformAdapter().getBluetoothLeAdvertiser();
    if (advertiser == null) {
      return;
    }
    boolean isFast = advertisement.intervalMillis() <= MAX_LOW_LATENCY_INTERVAL_MILLIS;
    AdvertiseCallback callback =
        new AdvertiseCallback() {
          @Override
          public void onStartFailure(int errorCode) {
            Log.w(BleThread.LOG_TAG, "advertising failed with error code " + errorCode);
          }
        };
    advertiser.startAdvertising(
        new AdvertiseSettings.Builder()
            .setAdvertiseMode(
                isFast
                    ? AdvertiseSettings.ADVERTISE_MODE_LOW_LATENCY
                    : AdvertiseSettings.ADVERTISE_MODE_LOW_POWER)
            .setConnectable(true)
            .build(),
        new AdvertiseData.Builder().addServiceUuid(new ParcelUuid(advertisement.service())).build(),
        callback);
    advertisementStopper = () -> advertiser.stopAdvertising(callback);
  }

  private void applyScanFilter() {
    thread.runTask(scanStopper);
    scanStopper = null;
    BluetoothLeScanner scanner =
        server == null ? null : getPlatformAdapter().getBluetoothLeScanner();
    if (scanner != null && !scanFilter.isEmpty()) {
      thread.keepAwake();
      scanStopper = BleScanner.startScan(scanner, scanFilter, requireNonNull(listener));
    }
  }

  private BluetoothAdapter getPlatformAdapter() {
    return requireNonNull(manager).getAdapter();
  }
}
