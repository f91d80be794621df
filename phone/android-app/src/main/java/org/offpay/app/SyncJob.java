package org.offpay.app;

import android.app.job.JobInfo;
import android.app.job.JobParameters;
import android.app.job.JobScheduler;
import android.app.job.JobService;
import android.content.ComponentName;
import android.content.Context;
import android.util.Log;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Wakes the phone for a synchronization, and starts the process if Android has ended it. */
public final class SyncJob extends JobService {
  private static final int JOB_ID = 1;
  private static final long PERIOD_MILLIS = TimeUnit.MINUTES.toMillis(15);

  static void scheduleJob(Context context) {
    JobScheduler scheduler = context.getSystemService(JobScheduler.class);
    // Scheduling it again would stop a running job.
    if (scheduler.getPendingJob(JOB_ID) == null) {
      scheduler.schedule(
          new JobInfo.Builder(JOB_ID, new ComponentName(context, SyncJob.class))
              .setRequiredNetworkType(JobInfo.NETWORK_TYPE_ANY)
              .setPeriodic(PERIOD_MILLIS)
              .setPersisted(true)
              .build());
    }
  }

  @Override
  public boolean onStartJob(JobParameters parameters) {
    OffpayApplication application = OffpayApplication.from(this);
    application
        .getWalletExecutor()
        .execute(
            () ->
                startSync(application)
                    .thenRun(() -> jobFinished(parameters, /* wantsReschedule= */ false)));
    return true;
  }

  @Override
  public boolean onStopJob(JobParameters parameters) {
    return false;
  }

  private static CompletableFuture<Void> startSync(OffpayApplication application) {
    try {
      AppSession session = application.openSession().orElse(null);
      if (session != null) {
        // The job has a network, which a background app may not have been told about.
        session.sync.setNetworkAvailable(true);
        return session.sync.requestSync();
      }
    } catch (IOException | RuntimeException e) {
      Log.e(OffpayApplication.LOG_TAG, "cannot open the wallet", e);
    }
    return CompletableFuture.completedFuture(null);
  }
}
