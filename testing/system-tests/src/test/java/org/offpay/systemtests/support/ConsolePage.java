package org.offpay.systemtests.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.microsoft.playwright.Browser.NewContextOptions;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.options.AriaRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.offpay.localcluster.process.Distribution;

/** A process of {@code offpay console}, and a browser tab that has not opened its link yet. */
public record ConsolePage(Process process, URI link, Page page) implements AutoCloseable {
  public static ConsolePage start(TestBrowser browser, Path clusterDirectory) throws IOException {
    Page page = browser.createContext(new NewContextOptions().setViewportSize(1360, 800)).newPage();
    Process process =
        Distribution.createProcessBuilder(List.of("console", "--cluster=" + clusterDirectory))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    return new ConsolePage(process, URI.create(process.inputReader(UTF_8).readLine()), page);
  }

  public void submitLookup(String wallet, String payment) {
    page.locator("[name=wallet]").fill(wallet);
    page.locator("[name=payment]").fill(payment);
    page.getByText("Look up").click();
  }

  public Locator getCard(String title) {
    return page.getByRole(
        AriaRole.REGION, new Page.GetByRoleOptions().setName(title).setExact(true));
  }

  public Locator getFigure(String label) {
    return getCard(label).locator("strong");
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
