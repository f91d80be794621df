package org.offpay.systemtests.webwallet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.localcluster.process.Distribution;
import org.offpay.systemtests.support.TestBrowser;

class WebWalletDemoTest {
  @RegisterExtension final TestBrowser browser = new TestBrowser();

  @Test
  void demo_keepRunning_printsLinksThatMakeASale() throws IOException {
    Process demo =
        Distribution.createProcessBuilder(List.of("demo", "--keep-running"))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (BufferedReader output = demo.inputReader(UTF_8)) {
      List<URI> links =
          output
              .lines()
              .filter(line -> line.contains("#code="))
              .limit(2)
              .map(line -> URI.create(line.substring(line.indexOf("http"))))
              .toList();
      assertThat(links).hasSize(2);
      WalletTab customer = WalletTab.openLink(browser, links.get(0));
      WalletTab seller = customer.duplicateTab();
      seller.page().navigate(links.get(1).toString());

      customer.completeEnrolment();
      seller.completeEnrolment();
      customer.loadMoney("20");
      seller.submitCode(customer.payRequest(seller.createRequest("4"), "€4.00"), "Accepted €4.00");

      seller.assertShows("Today €4.00 Pending €0.00");
      assertThat(customer.page().url()).doesNotContain("code");
    } finally {
      demo.destroy();
      demo.onExit().join();
    }
  }
}
