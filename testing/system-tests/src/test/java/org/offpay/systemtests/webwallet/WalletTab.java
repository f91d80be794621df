package org.offpay.systemtests.webwallet;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.microsoft.playwright.Browser.NewContextOptions;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Page.GetByRoleOptions;
import com.microsoft.playwright.assertions.LocatorAssertions.IsInViewportOptions;
import com.microsoft.playwright.options.AriaRole;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.assertj.core.api.Assertions;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/**
 * One tab of the web wallet in the viewport of an iPhone SE, operated through what its user sees.
 */
record WalletTab(Page page) {
  private static final List<String> HOME_BUTTON_NAMES =
      List.of("Back", "Done", "Home", "Cancel sale");

  /** Opens {@code link} in a new browser profile. */
  static WalletTab openLink(TestBrowser browser, URI link) throws IOException {
    BrowserContext context =
        browser.createContext(
            new NewContextOptions()
                .setViewportSize(375, 553)
                .setDeviceScaleFactor(2)
                .setTimezoneId(findNoonTimeZone())
                .setIsMobile(true)
                .setHasTouch(true)
                .setPermissions(List.of("clipboard-read", "clipboard-write")));
    context.addInitScript(readCameraScript());
    Page page = context.newPage();
    page.navigate(link.toString());
    return new WalletTab(page);
  }

  static String readCameraScript() throws IOException {
    try (InputStream script = WalletTab.class.getResourceAsStream("camera.js")) {
      return new String(script.readAllBytes(), UTF_8);
    }
  }

  WalletTab duplicateTab() {
    Page duplicate = page.context().newPage();
    duplicate.navigate(page.url());
    return new WalletTab(duplicate);
  }

  void tapButtons(String... names) {
    for (String name : names) {
      findButton(name).tap();
      if (HOME_BUTTON_NAMES.contains(name)) {
        // The app returns home by an asynchronous history traversal, which would abort a reload.
        assertThat(findButton("Back")).isHidden();
      }
    }
  }

  Locator findButton(String name) {
    return page.getByRole(AriaRole.BUTTON, new GetByRoleOptions().setName(name).setExact(true));
  }

  void assertShows(String... texts) {
    for (String text : texts) {
      assertThat(page.locator("body")).containsText(text);
    }
  }

  void assertLacks(String text) {
    assertThat(page.locator("body")).not().containsText(text);
  }

  void openFragment(String fragment) {
    page.evaluate("fragment => { location.hash = fragment; }", fragment);
  }

  void openLatestPayment() {
    page.locator(".payments button").first().tap();
  }

  void synchronize() {
    page.locator(".connectivity").tap();
  }

  void setClockError(Duration error) {
    page.clock().setSystemTime(System.currentTimeMillis() + error.toMillis());
  }

  /** Subtracts {@code lag} from the bank's time in each balance, as a slow network does. */
  void setBankTimeLag(Duration lag) {
    page.evaluate(
        """
        async lagMillis => {
          const { decodeValue } = await import("/wallet/protocol/codec.js");
          const { SYNC_RESPONSE } = await import("/wallet/protocol/sync.js");
          const fetchOriginal = fetch;
          window.fetch = async (...parameters) => {
            const response = await fetchOriginal(...parameters);
            if (!response.ok || !response.url.endsWith("/v1/sync")) return response;
            const answer = decodeValue(SYNC_RESPONSE, new Uint8Array(await response.arrayBuffer()));
            if (answer.balance) answer.balance.bankTimeMillis -= lagMillis;
            return new Response(SYNC_RESPONSE.encode(answer));
          };
        }
        """,
        (int) lag.toMillis());
  }

  /** Lets each load reach the bank, and loses its answer. */
  void dropLoadAnswers() {
    page.context()
        .route(
            "**/allowances",
            route -> {
              route.fetch();
              route.abort();
            });
  }

  /** Evaluates {@code expression} with {@code database} bound to the wallet's IndexedDB. */
  Object queryDatabase(String expression) {
    return page.evaluate(
        "import('/wallet/lib/idb/build/index.js').then(idb => idb.openDB('offpay-wallet'))"
            + (".then(async database => " + expression + ")"));
  }

  /** Confirms the enrolment, and waits until the app can work offline. */
  void completeEnrolment() {
    tapButtons("Set up my wallet");
    assertShows("Your bank balance is €");
    assertLacks("Not ready for offline use");
  }

  /** Waits for the service worker that the app registers last. */
  void waitUntilInstalled() {
    String isActive =
        "navigator.serviceWorker.getRegistration('/wallet')"
            + ".then(found => found?.active?.state === 'activated')";
    page.waitForCondition(() -> page.evaluate(isActive).equals(true));
  }

  void typeAmount(String amount) {
    amount.chars().forEach(key -> tapButtons(Character.toString(key)));
  }

  void loadMoney(String amount) {
    submitLoad(amount);
    assertShows("Loaded");
    tapButtons("Done");
  }

  void submitLoad(String amount) {
    tapButtons("Load");
    typeAmount(amount);
    tapButtons("Load onto this phone");
  }

  void requestPayment(String amount) {
    tapButtons("Sell");
    typeAmount(amount);
    tapButtons("Show code");
  }

  /** Films the QR code on the screen of {@code source} until this tab shows the expected text. */
  void scanUntilShown(WalletTab source, String expectedText) {
    page.locator("video").waitFor();
    TestCluster.waitUntilAsserted(
        () -> {
          byte[] image = source.page.getByLabel("QR code").screenshot();
          page.evaluate("png => setCameraImage(png)", Base64.getEncoder().encodeToString(image));
          Assertions.assertThat(page.locator("body").innerText()).contains(expectedText);
        });
  }

  String copyCode() {
    page.evaluate("navigator.clipboard.writeText('')");
    tapButtons("Copy as text");
    page.waitForCondition(() -> !readClipboard().isEmpty());
    return readClipboard();
  }

  void pasteCode(String text) {
    page.evaluate("text => navigator.clipboard.writeText(text)", text);
    page.getByLabel("Or paste the code here").press("Control+V");
  }

  /** From the home screen, pays a request and returns the reply. */
  String payRequest(String request, String amount) {
    tapButtons("Scan");
    pasteCode(request);
    tapButtons("Pay " + amount);
    String reply = copyCode();
    tapButtons("Done");
    return reply;
  }

  /** From the home screen, creates a request and returns it. */
  String createRequest(String amount) {
    requestPayment(amount);
    String request = copyCode();
    tapButtons("Back");
    return request;
  }

  /** From the home screen, pastes a code, asserts the result and goes back. */
  void submitCode(String code, String... expectedTexts) {
    tapButtons("Scan");
    pasteCode(code);
    assertShows(expectedTexts);
    tapButtons("Back");
  }

  /** Also asserts that the code and the main buttons are within the screen. */
  void saveScreenshot(String name) {
    TestBrowser.saveScreenshot(page, "web-wallet-" + name);
    Assertions.assertThat(page.evaluate("document.querySelector('main').scrollWidth"))
        .isEqualTo(page.viewportSize().width);
    for (Locator element : page.locator("qr-code, .primary, .keypad, footer").all()) {
      assertThat(element).isInViewport(new IsInViewportOptions().setRatio(0.99));
    }
  }

  /** Keeps midnight, which resets the totals of "Today", out of the test. */
  private static String findNoonTimeZone() {
    return String.format(Locale.ROOT, "Etc/GMT%+d", LocalTime.now(ZoneOffset.UTC).getHour() - 12);
  }

  private String readClipboard() {
    return (String) page.evaluate("navigator.clipboard.readText()");
  }
}
