package org.offpay.app.bluetooth;

import android.content.Context;
import android.os.Handler;
import android.os.HandlerThread;
import android.os.PowerManager;
import android.os.SystemClock;
import android.util.Log;
import org.jspecify.annotations.Nullable;

/** The thread of all calls to the Bluetooth stack, which throws if it is turned off during one. */
final class BleThread {
  static final String LOG_TAG = "offpay-bluetooth";

  /** The radio's timers stop while the processor sleeps. This outlasts a scan, or a link's step. */
  private static final long WAKE_LOCK_MILLIS = 3_000;

  private static final long ACQUISITION_INTERVAL_MILLIS = 500;

  private final HandlerThread thread = new HandlerThread(LOG_TAG);
  private final Handler handler;
  private final PowerManager.WakeLock wakeLock;
  private long nextAcquisitionMillis;

  BleThread(Context context) {
    thread.start();
    handler = new Handler(thread.getLooper());
    wakeLock =
        context
            .getSystemService(PowerManager.class)
            .newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "offpay:radio");
    wakeLock.setReferenceCounted(false);
  }

  Handler getHandler() {
    return handler;
  }

  void postTask(Runnable task) {
    handler.post(() -> runTask(task));
  }

  /** Runs {@code task} at once, and returns whether it has not failed. */
  boolean runTask(@Nullable Runnable task) {
    try {
      if (task != null) {
        task.run();
      }
      return true;
    } catch (RuntimeException e) {
      Log.w(LOG_TAG, "a Bluetooth call failed", e);
      return false;
    }
  }

  void keepAwake() {
    long nowMillis = SystemClock.elapsedRealtime();
    if (nowMillis >= nextAcquisitionMillis) {
      nextAcquisitionMillis = nowMillis + ACQUISITION_INTERVAL_MILLIS;
      wakeLock.acquire(WAKE_LOCK_MILLIS);
    }
  }

  /** Ends the thread after its pending tasks and those that they post. */
  void close() {
    handler.post(thread::quitSafely);
  }
}
