package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.webwallet.WebDriverPhone.Engine;

/** The sale in the browser engines other than Chromium's. */
class WebWalletEnginesTest {
  private static final String DERIVE_KEY_OF_ZERO_BYTES =
      """
      return Promise.all([import("/wallet/protocol/hpke.js"), import("/wallet/protocol/bytes.js")])
        .then(async ([hpke, bytes]) => bytes.encodeHex(await hpke.derivePublicKey(new Uint8Array(32))))
        .catch(String);
      """;

  @RegisterExtension static final ClassScopedCluster cluster = new ClassScopedCluster();
  @RegisterExtension final Phones phones = new Phones(cluster.test, new TestBrowser());

  @ParameterizedTest
  @EnumSource
  void sale_offlineThroughQrCodes_settles(Engine engine) throws IOException {
    URI origin = phones.startTunnel();
    String sellerName = engine + " seller";
    try (WebDriverPhone seller = new WebDriverPhone(engine);
        WebDriverPhone customer = new WebDriverPhone(engine)) {
      seller.enrolWallet(
          WebWalletLinks.createEnrolmentLink(origin, phones.createCode(sellerName, 0)));
      assertThat(seller.executeScript(DERIVE_KEY_OF_ZERO_BYTES))
          .isEqualTo("2fe57da347cd62431528daac5fbb290730fff684afc4cfc2ed90995f58cb3b74");
      customer.enrolWallet(
          WebWalletLinks.createEnrolmentLink(
              origin, phones.createCode(engine + " customer", 9_00)));
      customer.tapButtons("Load", "9", "Load onto this phone", "Done");
      customer.assertShows("Ready to spend €9.00");
      phones.closeTunnel(origin.getPort());
      seller.reloadWithSimulatedCamera();
      customer.reloadWithSimulatedCamera();

      seller.tapButtons("Sell", "3", ".", "5", "Show code");
      seller.assertShows("Let the customer scan this");
      seller.saveScreenshot("request");
      customer.tapButtons("Scan");
      customer.scanUntilShown(seller, sellerName);
      customer.tapButtons("Pay €3.50");
      seller.tapButtons("Scan their payment");
      seller.scanUntilShown(customer, "Accepted €3.50");
      seller.assertShows("Offline");
      seller.saveScreenshot("accepted");
      phones.startTunnel(origin.getPort());
      seller.tapButtons("‹");

      seller.assertShows("Today €3.50 Pending €0.00");
      phones.assertLedger(sellerName, 3_50, 0);
    }
  }
}
