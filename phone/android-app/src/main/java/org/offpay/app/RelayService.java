package org.offpay.app;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.app.Service;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.os.IBinder;
import android.util.Log;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.offpay.app.bluetooth.BleAdapter;

/** Keeps the process, and so its radio, alive without a screen. Android requires a notification. */
public final class RelayService extends Service {
  private static final String CHANNEL_ID = "relay";
  private static final int NOTIFICATION_ID = 1;

  /** Resumes relaying after a restart of the phone or an update of the app. */
  public static final class Starter extends BroadcastReceiver {
    @Override
    public void onReceive(Context context, Intent intent) {
      updateService(context, true);
    }
  }

  public static void updateService(Context context, boolean isRelaying) {
    Intent intent = new Intent(context, RelayService.class);
    if (isRelaying && BleAdapter.isPermitted(context)) {
      context.startForegroundService(intent);
    } else {
      context.stopService(intent);
    }
  }

  @Override
  public int onStartCommand(@Nullable Intent intent, int flags, int startId) {
    try {
      startForeground(NOTIFICATION_ID, createNotification());
    } catch (IllegalStateException | SecurityException e) {
      // Android may forbid a restart in the background, or has withdrawn a permission since.
      Log.w(OffpayApplication.LOG_TAG, "cannot relay in the background", e);
      stopSelf();
      return START_NOT_STICKY;
    }
    OffpayApplication.from(this).getWalletExecutor().execute(this::stopUnlessRelaying);
    return START_STICKY;
  }

  @Override
  public @Nullable IBinder onBind(Intent intent) {
    return null;
  }

  private void stopUnlessRelaying() {
    try {
      if (OffpayApplication.from(this).openSession().filter(AppSession::isRelaying).isPresent()) {
        return;
      }
    } catch (IOException | RuntimeException e) {
      Log.e(OffpayApplication.LOG_TAG, "cannot open the wallet", e);
    }
    stopSelf();
  }

  private Notification createNotification() {
    getSystemService(NotificationManager.class)
        .createNotificationChannel(
            new NotificationChannel(
                CHANNEL_ID, getString(R.string.relay_title), NotificationManager.IMPORTANCE_LOW));
    Intent launch = getPackageManager().getLaunchIntentForPackage(getPackageName());
    return new Notification.Builder(this, CHANNEL_ID)
        .setSmallIcon(R.drawable.logo)
        .setContentTitle(getString(R.string.relay_notification))
        .setContentIntent(PendingIntent.getActivity(this, 0, launch, PendingIntent.FLAG_IMMUTABLE))
        .build();
  }
}
