package org.offpay.app.bluetooth;

import static java.util.stream.Collectors.toList;

import android.bluetooth.le.BluetoothLeScanner;
import android.bluetooth.le.ScanCallback;
import android.bluetooth.le.ScanFilter;
import android.bluetooth.le.ScanRecord;
import android.bluetooth.le.ScanResult;
import android.bluetooth.le.ScanSettings;
import android.os.ParcelUuid;
import android.util.Log;
import java.util.List;
import java.util.UUID;
import org.offpay.radio.RadioAdapter;

/** One scan. It has filters, because Android stops an unfiltered scan with the screen. */
final class BleScanner extends ScanCallback {
  private final RadioAdapter.Listener listener;
  private final List<UUID> services;

  private BleScanner(RadioAdapter.Listener listener, List<UUID> services) {
    this.listener = listener;
    this.services = services;
  }

  /** Returns the action that stops the scan. */
  static Runnable startScan(
      BluetoothLeScanner scanner, List<UUID> services, RadioAdapter.Listener listener) {
    BleScanner callback = new BleScanner(listener, services);
    scanner.startScan(
        services.stream()
            .map(
                service -> new ScanFilter.Builder().setServiceUuid(new ParcelUuid(service)).build())
            .collect(toList()),
        new ScanSettings.Builder().setScanMode(ScanSettings.SCAN_MODE_LOW_LATENCY).build(),
        callback);
    return () -> scanner.stopScan(callback);
  }

  @Override
  public void onScanResult(int callbackType, ScanResult result) {
    ScanRecord record = result.getScanRecord();
    if (record == null || record.getServiceUuids() == null) {
      return;
    }
    for (ParcelUuid service : record.getServiceUuids()) {
      if (services.contains(service.getUuid())) {
        listener.onAdvertisement(
            result.getDevice().getAddress(), service.getUuid(), result.getRssi());
      }
    }
  }

  @Override
  public void onScanFailed(int errorCode) {
    Log.w(BleThread.LOG_TAG, "scan failed with error code " + errorCode);
  }
}
