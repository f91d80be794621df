package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.systemtests.support.TestCluster.waitUntilAsserted;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.systemtests.support.TestBrowser;
import org.openqa.selenium.By;
import org.openqa.selenium.ImmutableCapabilities;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.remote.RemoteWebDriver;

/** The web wallet in a stock browser. Playwright drives only its own builds of these engines. */
final class WebDriverPhone implements Closeable {
  /** A browser engine, with the programs and capabilities that start it. */
  enum Engine {
    FIREFOX,
    WEBKIT;

    private List<String> createDriverCommand() {
      return switch (this) {
        case FIREFOX -> List.of(locateProgram("geckodriver"), "--websocket-port=0");
        case WEBKIT -> List.of(locateProgram("xvfb-run"), "-a", locateProgram("WebKitWebDriver"));
      };
    }

    private Map<String, Object> createCapabilities() {
      return switch (this) {
        case FIREFOX ->
            Map.of(
                "moz:firefoxOptions",
                Map.of(
                    "binary", locateProgram("firefox-esr"),
                    "args", List.of("-headless"),
                    "prefs", Map.of("network.dns.native-is-localhost", true)));
        case WEBKIT -> Map.of("browserName", "MiniBrowser");
      };
    }

    private static String locateProgram(String name) {
      return TestBrowser.assumeProgram(name).toString();
    }
  }

  private final Engine engine;
  private final PortAllocator ports = new PortAllocator();
  private Process driverProcess;
  private RemoteWebDriver driver;

  WebDriverPhone(Engine engine) {
    this.engine = engine;
  }

  /** Starts the browser, enrols, and waits until the app can work offline. */
  void enrolWallet(URI link) throws IOException {
    int port = ports.allocatePorts(1).port();
    List<String> command = new ArrayList<>(engine.createDriverCommand());
    command.add("--port=" + port);
    driverProcess =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", engine + "-" + port + ".log").toFile())
            .start();
    waitUntilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
    driver =
        new RemoteWebDriver(
            URI.create("http://127.0.0.1:" + port).toURL(),
            new ImmutableCapabilities(engine.createCapabilities()),
            /* enableTracing= */ false);
    driver.get(link.toString());
    tapButtons("Set up my wallet");
    waitUntilAsserted(
        () ->
            assertThat(readText()).contains("Your bank balance is €").doesNotContain("Not ready"));
  }

  void reloadWithSimulatedCamera() throws IOException {
    // In Firefox, WebDriver's refresh command bypasses the service worker.
    driver.get(driver.getCurrentUrl());
    driver.executeScript(WalletTab.readCameraScript());
  }

  /** Returns the result of {@code script}, the body of a function that may return a promise. */
  Object executeScript(String script) {
    return driver.executeScript(script);
  }

  void tapButtons(String... names) {
    for (String name : names) {
      By button =
          By.xpath("//button[normalize-space(translate(., '\u00a0', '')) = '" + name + "']");
      waitUntilAsserted(
          () -> {
            assertThat(driver.findElements(button))
                .as(() -> "button " + name + " at " + driver.getCurrentUrl() + ": " + readText())
                .isNotEmpty();
            driver.findElement(button).click();
          });
    }
  }

  void assertShows(String text) {
    waitUntilAsserted(() -> assertThat(readText()).contains(text));
  }

  /** Films the QR code on the screen of {@code source} until this phone shows the expected text. */
  void scanUntilShown(WebDriverPhone source, String expectedText) {
    waitUntilAsserted(
        () -> {
          // WebKit's driver cuts off the bottom of an element's screenshot.
          Rectangle code = source.driver.findElement(By.tagName("qr-code")).getRect();
          driver.executeScript(
              "return setCameraImage(...arguments).then(restartCamera)",
              source.driver.getScreenshotAs(OutputType.BASE64),
              List.of(code.x, code.y, code.width, code.height));
          assertThat(readText()).contains(expectedText);
        });
  }

  void saveScreenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(
        directory.resolve("web-wallet-" + engine + "-" + name + ".png"),
        driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      if (driver != null) {
        driver.quit();
      }
    } finally {
      if (driverProcess != null) {
        driverProcess.descendants().forEach(ProcessHandle::destroy);
        driverProcess.destroy();
      }
    }
  }

  /** Removes the no-break space that the POSIX locale puts after a currency symbol. */
  private String readText() {
    String text = driver.executeScript("return document.body.innerText").toString();
    return text.replace("\u00a0", "").replaceAll("\\s+", " ");
  }
}
