package org.offpay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.app.job.JobInfo;
import android.app.job.JobScheduler;
import java.io.IOException;
import java.time.Duration;
import org.junit.Test;
import org.robolectric.Robolectric;

public class MoneyTest extends AppTest {
  @Test
  public void load_withAndWithoutSignalThenUnload_movesEachAmountOnce() throws IOException {
    startApp("Maya", 40_00);
    app.tapLabel("Load money").expectTexts("€20.00", "Usable until").checkScreen("money");
    app.tapLabel("Load money")
        .typeAmount("21")
        .tapLabel("Load")
        .expectTexts("balance is too low")
        .tapLabel("OK");

    loseSignal();
    app.tapLabel("Load money")
        .typeAmount("5")
        .tapLabel("Load")
        .expectTexts("did not answer")
        .tapLabel("OK");
    regainSignal();
    app.tapLabel("Load money")
        .typeAmount("5")
        .tapLabel("Load")
        .expectTexts("Loaded €5.00")
        .tapLabel("OK");

    app.expectTexts("€25.00").tapLabel("Bank balance").expectTexts("is €15.00").tapLabel("OK");
    app.tapLabel("Unload")
        .checkScreen("unload")
        .tapLabel("Unload all")
        .expectTexts("Unloaded €25.00");
    assertThat(readBalance(getSession().phone)).isEqualTo(40_00);
  }

  @Test
  public void tap_synchronizationEndsDuringTheTouch_opensThePage() throws IOException {
    startApp("Maya", 40_00);
    AppDriver.advanceTime(Duration.ofSeconds(1));

    app.pressLabel(
        "Load money",
        () -> {
          app.getActivity().onStateChanged();
          AppDriver.advanceTime(Duration.ofMillis(80));
        });

    assertThat(app.readScreen()).contains("Usable until");
  }

  @Test
  public void keepLoaded_spentWithoutSignal_isRestoredAsFarAsTheBalanceReaches()
      throws IOException {
    startApp("Maya", 40_00);
    OtherPhone seller = createOtherPhone("Rosa", 0);
    app.tapLabel("Load money").tapLabel("Keep loaded").checkScreen("keep-loaded");
    app.tapLabel("Choose an amount").typeAmount("30").tapLabel("Keep loaded");
    app.expectTexts("To spend without signal | €30.00").checkScreen("money-kept").goBack();

    loseSignal();
    app.tapLabel("Pay").scanMessage(seller.wallet.requestPayment(15_00)).tapLabel("Pay €15.00");
    app.tapLabel("Done").expectTexts("€15.00");
    regainSignal();

    app.expectTexts("€25.00", "Could not keep €30.00").checkScreen("home-short");
    assertThat(readBalance(getSession().phone)).isZero();
  }

  @Test
  public void syncJob_processWasEnded_settlesWithoutAScreen() throws IOException {
    startApp("Rosa", 0);
    OtherPhone buyer = createOtherPhone("Maya", 10_00);
    loseSignal();
    getSession().phone.acceptPayment(buyer.wallet.payRequest(getWallet().requestPayment(2_50)));
    app.controller.close();
    application.onTerminate();
    regainSignal();
    assertThat(application.getSystemService(JobScheduler.class).getAllPendingJobs())
        .singleElement()
        .matches(JobInfo::isPersisted);

    SyncJob job = Robolectric.setupService(SyncJob.class);
    job.onStartJob(null);

    AppDriver.waitUntil(() -> "the job's end", shadowOf(job)::getIsJobFinished);
    AppDriver.waitUntil(
        () -> "the receipt", () -> getWallet().getSummary().received().settled() == 2_50);
  }

  @Test
  public void relayService_relayingIsTurnedOff_stopsAndIsSilent() throws IOException {
    startApp("Rosa", 0);
    RelayService service =
        Robolectric.buildService(RelayService.class).create().startCommand(0, 1).get();
    assertThat(shadowOf(service).getLastForegroundNotification()).isNotNull();
    AppDriver.waitUntil(() -> "an advertisement", () -> bluetooth.countAdvertisers() == 1);

    app.tapLabel("More").tapLabel("Carry payments").expectTexts("Off");

    AppDriver.waitUntil(() -> "silence", () -> bluetooth.countAdvertisers() == 0);
    service.onStartCommand(null, 0, 2);
    AppDriver.waitUntil(() -> "the service's end", shadowOf(service)::isStoppedBySelf);
  }
}
