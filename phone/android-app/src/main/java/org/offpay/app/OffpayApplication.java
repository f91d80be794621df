package org.offpay.app;

import android.app.Application;
import android.content.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.offpay.client.ClientTls;
import org.offpay.sdk.EnrolmentLink;
import org.offpay.sdk.PhoneDirectory;

/** Owns the one wallet of the process, which the activity, the service and the job share. */
public final class OffpayApplication extends Application {
  public static final String LOG_TAG = "offpay";

  private final ExecutorService walletExecutor =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "offpay-wallet"));
  private @Nullable PhoneDirectory directory;
  private volatile @Nullable AppSession session;
  private volatile AppSession.@Nullable Observer observer;

  public static OffpayApplication from(Context context) {
    return (OffpayApplication) context.getApplicationContext();
  }

  /** Runs offline steps in order. They write to disk, but never wait for a network. */
  public Executor getWalletExecutor() {
    return walletExecutor;
  }

  /** Opens the wallet, if it is enrolled. The first call reads the disk. */
  public synchronized Optional<AppSession> openSession() throws IOException {
    if (session == null) {
      session =
          openDirectory()
              .findPhone()
              .map(phone -> new AppSession(this, phone, () -> observer))
              .orElse(null);
    }
    return Optional.ofNullable(session);
  }

  /** Returns the session if it is open, without blocking. */
  public Optional<AppSession> findSession() {
    return Optional.ofNullable(session);
  }

  /** Ends the session, whatever the outcome. */
  public synchronized void enrolPhone(EnrolmentLink link) throws IOException {
    closeSession();
    openDirectory().enrolPhone(link);
  }

  public void setObserver(AppSession.@Nullable Observer newObserver) {
    observer = newObserver;
  }

  /** Only an emulated environment calls this. A phone kills the process. */
  @Override
  public synchronized void onTerminate() {
    super.onTerminate();
    closeSession();
    try {
      if (directory != null) {
        directory.close();
        directory = null;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private PhoneDirectory openDirectory() throws IOException {
    if (directory == null) {
      directory =
          new PhoneDirectory(
              getNoBackupFilesDir().toPath().resolve("wallet"),
              new KeystoreKeys(this),
              ClientTls.trustPlatform());
    }
    return directory;
  }

  private void closeSession() {
    AppSession closed = session;
    session = null;
    if (closed != null) {
      closed.close();
    }
  }
}
