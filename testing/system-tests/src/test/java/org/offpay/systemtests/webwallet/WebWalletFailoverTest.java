package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.ServerId;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/** The web wallet at a gateway's own address, with the real cross-origin rules of a browser. */
class WebWalletFailoverTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 2));
  @RegisterExtension final TestBrowser browser = TestBrowser.createIgnoringCertificateErrors();
  @RegisterExtension final Phones phones = new Phones(test, browser);

  @Test
  void load_gatewayThatServedTheAppIsSilent_usesTheOther() throws IOException {
    URI url = GatewayClients.load(test.getCluster().getDirectory().configFile()).getWebWalletUrl();
    WalletTab customer =
        WalletTab.openLink(
            browser,
            WebWalletLinks.createEnrolmentLink(url, phones.createCode("Failover", 100_00)));
    Page page = customer.page();
    customer.completeEnrolment();
    page.waitForCondition(
        () -> page.evaluate("localStorage.getItem('offpay-gateways')") instanceof String);
    assertThat(page.evaluate("JSON.parse(localStorage.getItem('offpay-gateways')).length"))
        .isEqualTo(2);

    test.getCluster().pauseServer(ServerId.ofGateway(0));
    page.reload();
    customer.loadMoney("50");

    customer.assertShows("Ready to spend €50.00");
    test.getCluster().resumeServer(ServerId.ofGateway(0));
    phones.assertLedger("Failover", 50_00, 50_00);
  }
}
