package org.offpay.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.Browser.NewContextOptions;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.BrowserType.LaunchOptions;
import com.microsoft.playwright.ConsoleMessage;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Page.ScreenshotOptions;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.Playwright.CreateOptions;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gives each test a headless Chromium. The test fails if a page throws or logs an error, such as a
 * violation of its Content-Security-Policy. Without {@code chromium} and {@code node} on PATH the
 * test is skipped, or fails if {@code OFFPAY_REQUIRE_BROWSER} is true.
 *
 * <pre>{@code
 * @RegisterExtension final TestBrowser browser = new TestBrowser();
 * }</pre>
 */
public final class TestBrowser
    implements ExecutionCondition, BeforeEachCallback, AfterEachCallback {
  private static final boolean IS_REQUIRED =
      Boolean.parseBoolean(System.getenv("OFFPAY_REQUIRE_BROWSER"));

  private final List<String> pageErrors = new ArrayList<>();
  private Playwright playwright;
  private Browser browser;
  private boolean ignoresCertificateErrors;

  /** For pages at a gateway's own address, whose certificate is of the test cluster's authority. */
  public static TestBrowser createIgnoringCertificateErrors() {
    TestBrowser testBrowser = new TestBrowser();
    testBrowser.ignoresCertificateErrors = true;
    return testBrowser;
  }

  /** Writes {@code target/screenshots/NAME.png}. */
  public static void saveScreenshot(Page page, String name) {
    page.screenshot(
        new ScreenshotOptions()
            .setFullPage(true)
            .setPath(Path.of("target", "screenshots", name + ".png")));
  }

  /** Returns a program on PATH. Without it the test is skipped, unless browsers are required. */
  public static Path assumeProgram(String name) {
    assumeTrue(IS_REQUIRED || findProgram(name).isPresent(), name + " is not on PATH");
    return requireProgram(name);
  }

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    if (IS_REQUIRED || (findProgram("chromium").isPresent() && findProgram("node").isPresent())) {
      return ConditionEvaluationResult.enabled("a browser is required or present");
    }
    String reason = "browser tests need chromium and node on PATH";
    System.err.println("SKIPPED " + context.getDisplayName() + ": " + reason);
    return ConditionEvaluationResult.disabled(reason);
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    Map<String, String> environment =
        Map.ofEntries(
            Map.entry("PLAYWRIGHT_NODEJS_PATH", requireProgram("node").toString()),
            Map.entry("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1"));
    playwright = Playwright.create(new CreateOptions().setEnv(environment));
    List<String> arguments = new ArrayList<>();
    arguments.add("--disable-gpu");
    arguments.add("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.*");
    if (ignoresCertificateErrors) {
      arguments.add("--ignore-certificate-errors");
    }
    browser =
        playwright
            .chromium()
            .launch(
                new LaunchOptions()
                    .setExecutablePath(requireProgram("chromium"))
                    .setArgs(arguments));
  }

  @Override
  public void afterEach(ExtensionContext context) {
    if (playwright != null) {
      playwright.close();
    }
    assertThat(pageErrors).as("errors in pages").isEmpty();
  }

  /** Returns a browser profile with its own storage. */
  public BrowserContext createContext(NewContextOptions options) {
    BrowserContext context = browser.newContext(options.setLocale("en-US"));
    context.setDefaultTimeout(TestCluster.TIMEOUT.toSeconds() * 1000.0);
    PlaywrightAssertions.setDefaultAssertionTimeout(TestCluster.TIMEOUT.toSeconds() * 1000.0);
    context.onWebError(error -> pageErrors.add(error.error()));
    context.onConsoleMessage(this::recordError);
    return context;
  }

  /** Removes the errors with {@code text}, and fails if pages have logged none. */
  public void consumeErrors(String text) {
    assertThat(pageErrors).anyMatch(error -> error.contains(text));
    pageErrors.removeIf(error -> error.contains(text));
  }

  private void recordError(ConsoleMessage message) {
    // Chromium logs every failed request, including those that the page handles.
    if (message.type().equals("error") && !message.text().startsWith("Failed to load resource")) {
      pageErrors.add(message.text());
    }
  }

  private static Optional<Path> findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  private static Path requireProgram(String name) {
    return findProgram(name).orElseThrow(() -> new AssertionError(name + " is not on PATH"));
  }
}
