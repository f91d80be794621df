package org.offpay.app;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.junit.Assume.assumeTrue;

import com.microsoft.playwright.Browser.NewContextOptions;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.BrowserType.LaunchOptions;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.assertions.LocatorAssertions.ContainsTextOptions;
import com.microsoft.playwright.options.AriaRole;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The web wallet in Chromium, with the blurring camera of its own tests. */
final class WebWalletPhone implements AutoCloseable {
  private static final Path CAMERA_SCRIPT =
      Path.of(
          "../../testing/system-tests/src/test/resources/org/offpay/systemtests/webwallet/camera.js");

  private final Path chromium = assumeProgram("chromium");
  private final Playwright playwright =
      Playwright.create(
          new Playwright.CreateOptions()
              .setEnv(
                  Map.of(
                      "PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD",
                      "1",
                      "PLAYWRIGHT_NODEJS_PATH",
                      assumeProgram("node").toString())));
  private Page page;

  WebWalletPhone openLink(String link) {
    LaunchOptions options =
        new LaunchOptions()
            .setExecutablePath(chromium)
            .setArgs(
                List.of(
                    "--disable-gpu", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost"));
    BrowserContext context =
        playwright
            .chromium()
            .launch(options)
            .newContext(
                new NewContextOptions()
                    .setViewportSize(375, 553)
                    .setDeviceScaleFactor(2)
                    .setLocale("en-US"));
    context.setDefaultTimeout((double) AppTest.TIMEOUT.toMillis());
    context.addInitScript(CAMERA_SCRIPT);
    page = context.newPage();
    page.navigate(link);
    return this;
  }

  WebWalletPhone tapButtons(String... names) {
    for (String name : names) {
      page.getByRole(AriaRole.BUTTON, new Page.GetByRoleOptions().setName(name).setExact(true))
          .click();
    }
    return this;
  }

  WebWalletPhone expectText(String text) {
    assertThat(page.locator("body"))
        .containsText(
            text, new ContainsTextOptions().setTimeout((double) AppTest.TIMEOUT.toMillis()));
    return this;
  }

  /** Returns the QR code as a PNG file. */
  byte[] captureQrCode() {
    return page.getByLabel("QR code").screenshot();
  }

  /** Films the PNG files of {@code screen} until the page shows {@code expectedText}. */
  WebWalletPhone scanUntilShown(Supplier<byte[]> screen, String expectedText) {
    page.locator("video").waitFor();
    AppDriver.waitUntil(
        () -> "'" + expectedText + "' on the page: " + page.innerText("body"),
        () -> {
          page.evaluate(
              "png => setCameraImage(png)", Base64.getEncoder().encodeToString(screen.get()));
          return page.innerText("body").contains(expectedText);
        });
    return this;
  }

  @Override
  public void close() {
    playwright.close();
  }

  private static Path assumeProgram(String name) {
    Optional<Path> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> Path.of(directory, name))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(
        name + " is not on PATH",
        program.isPresent() || Boolean.parseBoolean(System.getenv("OFFPAY_REQUIRE_BROWSER")));
    return program.orElseThrow(() -> new AssertionError(name + " is not on PATH"));
  }
}
