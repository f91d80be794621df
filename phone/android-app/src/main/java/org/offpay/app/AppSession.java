package org.offpay.app;

import android.content.Context;
import android.content.SharedPreferences;
import android.net.ConnectivityManager;
import android.net.Network;
import android.util.Log;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.app.bluetooth.BleAdapter;
import org.offpay.radio.Radio;
import org.offpay.radio.RadioThread;
import org.offpay.radio.RelaySchedule;
import org.offpay.sdk.OffpayPhone;
import org.offpay.sdk.SyncLoop;
import org.offpay.wallet.SyncResult;

/** An enrolled phone, connected to Android's radio and network. Thread-safe. */
public final class AppSession {
  private static final String RELAYING_PREFERENCE = "relaying";

  public final OffpayPhone phone;
  public final BleAdapter bluetooth;
  public final Radio radio;
  public final SyncLoop sync;
  public final SharedPreferences preferences;

  private final Context context;
  private final Supplier<@Nullable Observer> observer;
  private final RadioThread radioThread = new RadioThread(this::reportFailure);
  private final ConnectivityManager connectivity;
  private final NetworkObserver networkObserver = new NetworkObserver();
  private volatile boolean hasNetwork;
  private volatile boolean wasShortOfKeptAmount;
  private volatile SyncLoop.@Nullable Outcome latestOutcome;
  private volatile @Nullable SyncResult latestResult;

  /** The screen, if there is one. Any thread calls it. */
  public interface Observer {
    void onStateChanged();

    void onRadioFailure(RuntimeException failure);
  }

  AppSession(Context context, OffpayPhone phone, Supplier<@Nullable Observer> observer) {
    this.context = context;
    this.phone = phone;
    this.observer = observer;
    preferences = context.getSharedPreferences("settings", Context.MODE_PRIVATE);
    connectivity = context.getSystemService(ConnectivityManager.class);
    sync = new SyncLoop(phone, this::acceptOutcome);
    bluetooth = new BleAdapter(context);
    radio = phone.createRadio(bluetooth, radioThread, this::acceptTransfer);
    if (isRelaying()) {
      radio.startRelaying(RelaySchedule.BATTERY);
    }
    setNetworkAvailable(connectivity.getActiveNetwork() != null);
    connectivity.registerDefaultNetworkCallback(networkObserver);
    SyncJob.scheduleJob(context);
  }

  public boolean isRelaying() {
    return preferences.getBoolean(RELAYING_PREFERENCE, true);
  }

  public void setRelaying(boolean isRelaying) {
    preferences.edit().putBoolean(RELAYING_PREFERENCE, isRelaying).apply();
    if (isRelaying) {
      radio.startRelaying(RelaySchedule.BATTERY);
    } else {
      radio.stopRelaying();
    }
    RelayService.updateService(context, isRelaying);
  }

  /** Returns whether the bank answered the latest synchronization, and the network is still up. */
  public boolean isOnline() {
    SyncLoop.Outcome outcome = latestOutcome;
    return hasNetwork && outcome != null && outcome.result() != null;
  }

  /** Returns whether the latest synchronization left the phone short, and it still is. */
  public boolean isShortOfKeptAmount() {
    return wasShortOfKeptAmount && phone.getWallet().isShortOfKeptAmount();
  }

  public Optional<Exception> findSyncFailure() {
    return Optional.ofNullable(latestOutcome).map(SyncLoop.Outcome::failure);
  }

  public Optional<SyncResult> findSyncResult() {
    return Optional.ofNullable(latestResult);
  }

  void close() {
    connectivity.unregisterNetworkCallback(networkObserver);
    sync.close();
    radio.close();
    radioThread.close();
    bluetooth.close();
  }

  private void setNetworkAvailable(boolean isAvailable) {
    hasNetwork = isAvailable;
    sync.setNetworkAvailable(isAvailable);
    reportChange();
  }

  private void acceptOutcome(SyncLoop.Outcome outcome) {
    latestOutcome = outcome;
    if (outcome.result() != null) {
      latestResult = outcome.result();
      wasShortOfKeptAmount = phone.getWallet().isShortOfKeptAmount();
    } else {
      Log.i(OffpayApplication.LOG_TAG, "synchronization failed", outcome.failure());
    }
    reportChange();
  }

  private void acceptTransfer(OffpayPhone.TransferResult result) {
    if (result.transferred().receivedPacketCount() > 0) {
      sync.requestSync();
    }
    if (!result.decidedPayments().isEmpty()) {
      reportChange();
    }
  }

  private void reportChange() {
    Optional.ofNullable(observer.get()).ifPresent(Observer::onStateChanged);
  }

  private void reportFailure(RuntimeException failure) {
    Log.w(OffpayApplication.LOG_TAG, "a step of the radio failed", failure);
    Optional.ofNullable(observer.get()).ifPresent(screen -> screen.onRadioFailure(failure));
  }

  private final class NetworkObserver extends ConnectivityManager.NetworkCallback {
    @Override
    public void onAvailable(Network network) {
      setNetworkAvailable(true);
    }

    @Override
    public void onLost(Network network) {
      setNetworkAvailable(false);
    }
  }
}
