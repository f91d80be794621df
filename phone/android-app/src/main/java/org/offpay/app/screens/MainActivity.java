package org.offpay.app.screens;

import android.app.Activity;
import android.app.KeyguardManager;
import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import android.os.Handler;
import android.os.Looper;
import android.os.SystemClock;
import android.provider.Settings;
import android.util.Log;
import android.view.MotionEvent;
import android.view.WindowManager;
import android.widget.FrameLayout;
import android.widget.Toast;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.app.AppSession;
import org.offpay.app.KeystoreKeys;
import org.offpay.app.OffpayApplication;
import org.offpay.app.R;
import org.offpay.app.RelayService;
import org.offpay.app.ui.Keypad;
import org.offpay.app.ui.Page;
import org.offpay.app.ui.Severity;
import org.offpay.wallet.Wallet;

/** The one activity. It shows a page at a time, and runs the pages' tasks off the main thread. */
public final class MainActivity extends Activity implements AppSession.Observer {
  /** A tap this soon after a page has appeared was aimed at the previous one. */
  static final long TAP_SHIELD_MILLIS = 400;

  /** A refresh waits this long after a touch has begun, or until just after its click. */
  private static final long MAX_TOUCH_MILLIS = 1_000;

  private static final long CLICK_DELAY_MILLIS = 100;
  private static final int UNLOCK_REQUEST_CODE = 1;

  final Wording wording = new Wording(this);
  final EnrolmentScreens enrolment = new EnrolmentScreens(this);
  final HomeScreens home = new HomeScreens(this);
  final ScanScreen scan = new ScanScreen(this);
  final SellScreens sell = new SellScreens(this);
  final PayScreens pay = new PayScreens(this);
  final HistoryScreens history = new HistoryScreens(this);
  final MoneyScreens money = new MoneyScreens(this);

  private final Handler handler = new Handler(Looper.getMainLooper());
  private @Nullable Page page;
  private long shownAtMillis;
  private long touchEndMillis;
  private boolean isRefreshing;
  private int runningTaskCount;
  private @Nullable Runnable unlockContinuation;
  private Runnable permissionContinuation = () -> {};

  /** Runs on the main thread, and only while the activity exists. */
  final Executor mainExecutor =
      task ->
          handler.post(
              () -> {
                if (!isDestroyed()) {
                  task.run();
                }
              });

  @Override
  protected void onCreate(@Nullable Bundle savedState) {
    super.onCreate(savedState);
    getOffpay().setObserver(this);
    boolean isRelaunch =
        savedState != null
            || (getIntent().getFlags() & Intent.FLAG_ACTIVITY_LAUNCHED_FROM_HISTORY) != 0;
    openWallet(isRelaunch ? new Intent() : getIntent());
  }

  @Override
  protected void onNewIntent(Intent intent) {
    if (Intent.ACTION_SEND.equals(intent.getAction())) {
      openWallet(intent);
    }
  }

  @Override
  protected void onResume() {
    super.onResume();
    resumeSession();
    refreshPage();
  }

  @Override
  protected void onDestroy() {
    getOffpay().setObserver(null);
    endSales();
    super.onDestroy();
  }

  @Override
  @SuppressWarnings("deprecation") // Its replacement needs Android 13.
  public void onBackPressed() {
    if (runningTaskCount == 0) {
      Optional.ofNullable(page).flatMap(Page::findBackAction).orElse(super::onBackPressed).run();
    }
  }

  @Override
  public boolean dispatchTouchEvent(MotionEvent event) {
    int action = event.getActionMasked();
    if (action == MotionEvent.ACTION_DOWN) {
      touchEndMillis = SystemClock.uptimeMillis() + MAX_TOUCH_MILLIS;
    } else if (action == MotionEvent.ACTION_UP || action == MotionEvent.ACTION_CANCEL) {
      touchEndMillis = SystemClock.uptimeMillis() + CLICK_DELAY_MILLIS;
    }
    boolean isShielded =
        runningTaskCount > 0 || SystemClock.uptimeMillis() < shownAtMillis + TAP_SHIELD_MILLIS;
    return (isShielded && action == MotionEvent.ACTION_DOWN)
        ? false
        : super.dispatchTouchEvent(event);
  }

  @Override
  public void onRequestPermissionsResult(int requestCode, String[] names, int[] results) {
    resumeSession();
    permissionContinuation.run();
  }

  @Override
  protected void onActivityResult(int requestCode, int resultCode, @Nullable Intent data) {
    Runnable continuation = unlockContinuation;
    if (requestCode == UNLOCK_REQUEST_CODE && continuation != null) {
      unlockContinuation = null;
      if (resultCode == RESULT_OK) {
        continuation.run();
      } else {
        showMessage(R.string.not_done, getString(R.string.error_key_locked), home::showHome);
      }
    }
  }

  @Override
  public void onStateChanged() {
    mainExecutor.execute(
        () -> {
          // A refresh replaces the views, which would cancel the tap on one of them.
          if (SystemClock.uptimeMillis() < touchEndMillis) {
            refreshPageAfter(CLICK_DELAY_MILLIS);
          } else {
            refreshPage();
          }
        });
  }

  @Override
  public void onRadioFailure(RuntimeException failure) {
    mainExecutor.execute(() -> reportFailure(failure, () -> {}, home::showHome));
  }

  OffpayApplication getOffpay() {
    return OffpayApplication.from(this);
  }

  /** Only the enrolment's pages are shown without a session. */
  AppSession getSession() {
    return getOffpay().findSession().get();
  }

  Wallet getWallet() {
    return getSession().phone.getWallet();
  }

  boolean isBusy() {
    return runningTaskCount > 0;
  }

  boolean isShowing(Page candidate) {
    return candidate.equals(page);
  }

  Page createPage(int titleId, @Nullable Runnable backAction) {
    return new Page(this, getString(titleId), backAction);
  }

  void showPage(Page next) {
    if (isRefreshing && page != null) {
      next.copyScrollPosition(page);
    } else {
      shownAtMillis = SystemClock.uptimeMillis();
    }
    page = next;
    updateStatus();
    // From Android 15, a window extends under the system's bars.
    FrameLayout frame = new FrameLayout(this);
    frame.setFitsSystemWindows(true);
    frame.setKeepScreenOn(next.staysLit());
    frame.addView(next.getView());
    setContentView(frame);
    frame.requestApplyInsets();
    WindowManager.LayoutParams window = getWindow().getAttributes();
    window.screenBrightness =
        next.staysLit()
            ? WindowManager.LayoutParams.BRIGHTNESS_OVERRIDE_FULL
            : WindowManager.LayoutParams.BRIGHTNESS_OVERRIDE_NONE;
    getWindow().setAttributes(window);
  }

  /** Shows a page with one warning, and a button that runs {@code next}. */
  void showMessage(int labelId, String text, Runnable next) {
    showPage(
        createPage(R.string.app_name, next)
            .addOutcome(Severity.WARNING, getString(labelId), "", text)
            .addMainButton(R.string.ok, next));
  }

  /** Asks for a positive amount in minor units. */
  void askAmount(int titleId, String hint, int buttonId, Runnable backAction, LongConsumer action) {
    Keypad keypad = new Keypad(this, getWallet().getCurrency());
    Runnable submit =
        () -> {
          if (keypad.getAmount() > 0) {
            action.accept(keypad.getAmount());
          }
        };
    showPage(
        createPage(titleId, backAction)
            .addText(hint)
            .addView(keypad, 1)
            .addMainButton(buttonId, submit));
  }

  void refreshPageAfter(long delayMillis) {
    handler.postDelayed(this::onStateChanged, delayMillis);
  }

  /** Runs an offline step, during which taps are ignored. A failure leads to {@code fallback}. */
  <T> void runTask(Callable<T> task, Consumer<T> continuation, Runnable fallback) {
    runningTaskCount++;
    submitTask(
        getOffpay().getWalletExecutor(),
        task,
        (result, failure) -> {
          runningTaskCount--;
          if (failure == null) {
            continuation.accept(result);
          } else {
            reportFailure(failure, () -> runTask(task, continuation, fallback), fallback);
          }
        });
  }

  /**
   * Runs a call to the bank behind a page that the user can leave, to go on selling. The text that
   * {@code task} returns then appears as a toast.
   */
  void runOnline(Callable<String> task, Runnable next) {
    Page waiting =
        createPage(R.string.app_name, home::showHome)
            .addOutcome(Severity.PENDING, getString(R.string.asking_bank), "", "");
    showPage(waiting);
    AppSession session = getSession();
    submitTask(
        session.sync.getExecutor(),
        task,
        (text, failure) -> {
          session.sync.requestSync();
          if (!isShowing(waiting)) {
            showToast(failure == null ? text : wording.describeFailure(failure));
          } else if (failure == null) {
            showPage(
                createPage(R.string.app_name, next)
                    .addOutcome(Severity.NEUTRAL, text, "", "")
                    .addMainButton(R.string.ok, next));
          } else {
            reportFailure(failure, () -> runOnline(task, next), next);
          }
        });
  }

  /** Asks for the screen lock and runs {@code retry} if that is the cause, or shows the failure. */
  @SuppressWarnings("deprecation") // BiometricPrompt takes the screen lock only from Android 11.
  void reportFailure(Exception failure, Runnable retry, Runnable fallback) {
    Log.w(OffpayApplication.LOG_TAG, "a task failed", failure);
    Intent unlock =
        failure instanceof KeystoreKeys.UnusableKeyException unusable && !unusable.isLost
            ? getSystemService(KeyguardManager.class)
                .createConfirmDeviceCredentialIntent(getString(R.string.app_name), null)
            : null;
    if (unlock == null) {
      showMessage(R.string.problem, wording.describeFailure(failure), fallback);
    } else if (unlockContinuation == null) {
      unlockContinuation = retry;
      startActivityForResult(unlock, UNLOCK_REQUEST_CODE);
    }
  }

  void showToast(String text) {
    Toast.makeText(this, text, Toast.LENGTH_LONG).show();
  }

  /** Runs {@code continuation} after the user's answer, whatever it is. */
  void askPermissions(List<String> names, Runnable continuation) {
    permissionContinuation = continuation;
    requestPermissions(names.toArray(new String[0]), 0);
  }

  /** Opens Android's settings of this app, where the user can grant a refused permission. */
  void openAppSettings() {
    startActivity(
        new Intent(
            Settings.ACTION_APPLICATION_DETAILS_SETTINGS,
            Uri.fromParts("package", getPackageName(), null)));
  }

  void endSales() {
    sell.stopSelling();
    pay.stopPurchase();
  }

  /** Opens the store, and shows the first page, or that of a text which another app has shared. */
  void openWallet(Intent intent) {
    CharSequence sharedText = intent.getCharSequenceExtra(Intent.EXTRA_TEXT);
    runTask(
        () -> {
          try {
            return getOffpay().openSession();
          } catch (IOException e) {
            // The pages take any other IOException for a failure of the network.
            throw new UncheckedIOException(e);
          }
        },
        session -> {
          resumeSession();
          home.showHome();
          if (sharedText != null) {
            scan.acceptText(sharedText.toString(), home::showHome);
          }
        },
        this::finish);
  }

  private void resumeSession() {
    getOffpay()
        .findSession()
        .ifPresent(
            session -> {
              session.bluetooth.refreshState();
              session.sync.requestSync();
              try {
                RelayService.updateService(this, session.isRelaying());
              } catch (IllegalStateException e) {
                // The user has left the app meanwhile, and the next onResume starts it.
                Log.w(OffpayApplication.LOG_TAG, "cannot start the relay's service", e);
              }
            });
  }

  void refreshPage() {
    updateStatus();
    if (page != null && runningTaskCount == 0) {
      isRefreshing = true;
      page.findRefreshAction().ifPresent(Runnable::run);
      isRefreshing = false;
    }
  }

  private void updateStatus() {
    if (page != null) {
      page.setStatus(
          getOffpay()
              .findSession()
              .map(session -> getString(session.isOnline() ? R.string.online : R.string.offline))
              .orElse(""));
    }
  }

  /** {@code continuation} gets either a result or a failure, on the main thread. */
  <T> void submitTask(
      Executor executor, Callable<T> task, BiConsumer<T, @Nullable Exception> continuation) {
    executor.execute(
        () -> {
          try {
            T result = task.call();
            mainExecutor.execute(() -> continuation.accept(result, null));
          } catch (Exception e) {
            mainExecutor.execute(() -> continuation.accept(null, e));
          }
        });
  }
}
