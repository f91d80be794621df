package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Browser.NewContextOptions;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Route.FulfillOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.systemtests.support.TestBrowser;

/**
 * Runs the web wallet's unit tests of retries and restores on Chromium's IndexedDB, Web Locks,
 * localStorage and WebCrypto. Their gateway is simulated in the page.
 */
class WebWalletUnitTestsTest {
  private static final String ORIGIN = "http://localhost/";
  private static final String PAGE_PATH =
      "testing/system-tests/src/test/resources/org/offpay/systemtests/webwallet/unit-tests.html";
  private static final String RUN_FILE =
      """
      async ([fileName, namePattern]) => {
        await import(`/phone/web-wallet/src/test/js/${fileName}.test.js`);
        return (await import("node:test")).runTests(new RegExp(namePattern, "i"));
      }
      """;

  @RegisterExtension final TestBrowser browser = new TestBrowser();

  @ParameterizedTest
  @CsvSource({"online, restore|counter", "restored-database, .", "scenarios, ."})
  void runTests_inChromium_allPass(String fileName, String namePattern) {
    Page page = browser.createContext(new NewContextOptions()).newPage();
    page.route(
        "**/*",
        route -> {
          Path file = Path.of("../..", route.request().url().substring(ORIGIN.length()));
          route.fulfill(new FulfillOptions().setPath(file));
        });
    page.navigate(ORIGIN + PAGE_PATH);

    Map<?, ?> results = (Map<?, ?>) page.evaluate(RUN_FILE, List.of(fileName, namePattern));

    assertThat(results.entrySet())
        .isNotEmpty()
        .filteredOn(result -> !result.getValue().equals("passed"))
        .isEmpty();
  }
}
