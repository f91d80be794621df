package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.BrowserContext.RouteOptions;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.Route.FulfillOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/** The web wallet on bad networks, and its download and updates. */
class WebWalletConnectionTest {
  private static final String RECORD_DATABASES =
      """
      window.databases = new Set();
      const { transaction } = IDBDatabase.prototype;
      IDBDatabase.prototype.transaction = function (...parameters) {
        databases.add(this);
        return transaction.apply(this, parameters);
      };
      """;

  /**
   * Runs a synchronization beside the app's, which stays offline, and returns the paths it
   * requested.
   */
  private static final String LIST_SYNC_REQUESTS =
      """
      async loadAmount => {
        const { Store } = await import("/wallet/wallet/store.js");
        const { queueLoad } = await import("/wallet/wallet/loads.js");
        const { synchronizeWallet } = await import("/wallet/wallet/online.js");
        const store = await Store.open("offpay-wallet", () => {});
        const fetchOriginal = fetch;
        const requests = new Map();
        // A repeat beside a slow attempt has the same body object.
        window.fetch = (target, options) => {
          requests.set(options.body ?? target, target.split("/").at(-1));
          return fetchOriginal(target, options);
        };
        if (loadAmount) await queueLoad(store, loadAmount);
        await synchronizeWallet(store);
        window.fetch = fetchOriginal;
        return [...requests.values()];
      }
      """;

  @RegisterExtension static final ClassScopedCluster cluster = new ClassScopedCluster();
  @RegisterExtension final TestBrowser browser = new TestBrowser();
  @RegisterExtension final Phones phones = new Phones(cluster.test, browser);

  @Test
  void load_lostAnswer_showsTheResultOfTheBackgroundRetry() throws IOException {
    WalletTab customer = phones.enrolWallet("Lost answer", 100_00);
    customer.loadMoney("60");
    customer.dropLoadAnswers();
    customer.submitLoad("30");
    customer.assertShows("Loading €30.00", "It finishes by itself");
    customer.saveScreenshot("loading");
    customer.tapButtons("Home");
    customer.assertShows("Loading: €30.00", "Ready to spend €60.00");
    customer.saveScreenshot("loading-home");
    customer.tapButtons("Load");

    customer.page().context().unrouteAll();

    customer.assertShows("Loaded €30.00");
    phones.assertLedger("Lost answer", 10_00, 90_00);
  }

  @Test
  void pay_whileALoadHangsAndAfterTheDatabaseCloses_succeeds() throws IOException {
    WalletTab customer = phones.enrolWallet("Hanging load", 200_00);
    customer.loadMoney("50");
    WalletTab seller = phones.enrolWallet("Hanging load seller", 0);
    customer.page().addInitScript(RECORD_DATABASES);
    customer.page().addInitScript("AbortSignal.timeout = () => new AbortController().signal");
    customer.page().reload();
    List<Route> unanswered = new ArrayList<>();
    customer.page().context().route("**/allowances", unanswered::add);
    customer.submitLoad("5");
    customer.page().waitForCondition(() -> !unanswered.isEmpty());
    customer.tapButtons("Home", "Wallet", "Unload", "Unload €50.00", "Back");
    customer.page().evaluate("databases.forEach(database => database.close())");

    String reply = customer.payRequest(seller.createRequest("2"), "€2.00");

    seller.submitCode(reply, "Accepted €2.00");
    assertThat(customer.page().evaluate("databases.size")).isEqualTo(2);
  }

  @Test
  void synchronize_loadAndSale_takeTwoRequestsAndOne() throws IOException {
    WalletTab customer = phones.enrolWallet("Counted customer", 100_00);
    WalletTab seller = phones.enrolWallet("Counted seller", 0);
    for (WalletTab tab : List.of(customer, seller)) {
      tab.page().addInitScript("Object.defineProperty(navigator, 'onLine', { value: false })");
      tab.page().reload();
    }

    assertThat(customer.page().evaluate(LIST_SYNC_REQUESTS, 30_00))
        .isEqualTo(List.of("sync", "allowances"));
    seller.submitCode(customer.payRequest(seller.createRequest("2"), "€2.00"), "Accepted €2.00");
    for (WalletTab tab : List.of(seller, customer)) {
      assertThat(tab.page().evaluate(LIST_SYNC_REQUESTS, 0)).isEqualTo(List.of("sync"));
      tab.page().reload();
      tab.assertShows("Today €2.00 Pending €0.00");
      tab.tapButtons("Wallet");
    }
    seller.assertShows("Bank balance €2.00");
    customer.assertShows("Bank balance €70.00");
  }

  @Test
  void synchronize_firstAttemptUnanswered_finishesWithoutATimeout() throws IOException {
    WalletTab tab = phones.enrolWallet("Paused gateway", 0);
    tab.page().addInitScript("AbortSignal.timeout = () => new AbortController().signal");
    List<Route> unanswered = new ArrayList<>();
    tab.page().context().route("**/v1/sync", unanswered::add, new RouteOptions().setTimes(1));

    tab.page().reload();

    tab.assertShows("Online");
    assertThat(unanswered).hasSize(1);
  }

  @Test
  void synchronize_behindALoginPage_saysToSignIn() throws IOException {
    WalletTab tab = phones.enrolWallet("Login page", 0);
    FulfillOptions loginPage = new FulfillOptions().setContentType("text/html").setBody("<form>");
    tab.page().context().route("**/v1/**", route -> route.fulfill(loginPage));
    tab.page().reload();

    tab.tapButtons("Offline");

    tab.assertShows("If it is Wi-Fi, sign in to it first");
  }

  @Test
  void firstDownload_interrupted_isContinuedUntilTheAppOpensOffline() throws IOException {
    WalletTab tab;
    try (ReleaseProxy proxy = new ReleaseProxy(phones.startTunnel())) {
      proxy.interruptFile("lib/idb/LICENSE");
      tab = WalletTab.openLink(browser, proxy.getOrigin().resolve(WebWalletLinks.PATH));
      tab.page().waitForCondition(() -> proxy.getInterruptionCount() > 0);
      tab.openFragment("code=" + phones.createCode("First download", 0));
      tab.tapButtons("Set up my wallet");
      tab.assertShows("Not ready for offline use");
      waitUntilTrue(tab.page(), "!(await navigator.serviceWorker.getRegistration())?.installing");

      proxy.serveCurrentRelease();
      tab.assertLacks("Not ready for offline use");
    }

    tab.page().reload();
    tab.assertShows("First download", "Offline");
  }

  @Test
  void redirectWorker_firstDownloadFails_isInstalledLater() throws IOException {
    try (ReleaseProxy proxy = new ReleaseProxy(phones.startTunnel())) {
      proxy.interruptRegistration("redirect-worker.js");
      WalletTab tab = WalletTab.openLink(browser, proxy.getOrigin().resolve(WebWalletLinks.PATH));
      tab.page().waitForCondition(() -> proxy.getInterruptionCount() > 0);
      tab.page().waitForTimeout(500);

      proxy.serveCurrentRelease();

      tab.waitUntilInstalled();
      browser.consumeErrors("fetching the script");
    }
  }

  @Test
  void update_fromRelease040AndToTheNext_keepsTheWallet() throws Exception {
    try (ReleaseProxy proxy = new ReleaseProxy(phones.startTunnel())) {
      proxy.serveRelease040();
      WalletTab seller = phones.enrolWallet("Updated seller", 0);
      String code = phones.createCode("Early customer", 20_00);
      WalletTab earlier =
          WalletTab.openLink(browser, WebWalletLinks.createEnrolmentLink(proxy.getOrigin(), code));
      earlier.completeEnrolment();
      earlier.submitLoad("9");
      seller.submitCode(earlier.payRequest(seller.createRequest("2"), "€2.00"), "Accepted");
      earlier.assertShows("Settled today €2.00");

      proxy.serveCurrentRelease();
      earlier.page().reload();
      waitUntilTrue(earlier.page(), "!!(await navigator.serviceWorker.getRegistration()).waiting");
      WalletTab current = restartApp(earlier);

      current.assertShows("Ready to spend €7.00", "Today €2.00 Pending €0.00");
      seller.submitCode(current.payRequest(seller.createRequest("3"), "€3.00"), "Accepted");
      current.assertShows("Today €5.00 Pending €0.00");
      phones.assertLedger("Early customer", 11_00, 4_00);

      current.page().clock().install();
      current.page().reload();
      current.assertShows("Online");
      proxy.serveChangedRelease("screens/home.js", "Ready to spend", "Next release");
      TestCluster.waitUntilAsserted(
          () -> {
            boolean hasStarted =
                (Boolean) current.page().evaluate("caches.has('offpay-wallet/changed')");
            // Each jump also starts a synchronization, which must not coincide with the switch.
            if (!hasStarted) {
              current.page().clock().fastForward(Duration.ofMinutes(15).toMillis());
            }
            assertThat(hasStarted).isTrue();
          });
      current.assertShows("Next release €4.00");
    }
  }

  /** Leaves the app until the waiting service worker has taken over. */
  private static WalletTab restartApp(WalletTab tab) {
    String url = tab.page().url();
    tab.page().navigate(url + "../v1/keys");
    waitUntilTrue(tab.page(), "!(await navigator.serviceWorker.getRegistrations())[0].waiting");
    tab.page().navigate(url);
    return tab;
  }

  private static void waitUntilTrue(Page page, String expression) {
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(page.evaluate("async () => " + expression)).as(expression).isEqualTo(true));
  }
}
