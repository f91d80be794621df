package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/** Sales between browsers, and between a browser and the Java wallet. */
class WebWalletSaleTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(3, 2));
  @RegisterExtension final TestBrowser browser = new TestBrowser();
  @RegisterExtension final Phones phones = new Phones(test, browser);

  @TempDir Path home;

  @Test
  void sale_offlineThroughQrCodes_settlesThroughAThirdPhone() throws IOException {
    WalletTab customer = phones.enrolPayer("Maya");
    WalletTab seller = phones.enrolWallet("Rosa's Fruit", 0);
    WalletTab carrier = phones.openWithoutWallet();
    carrier.assertShows("Online");
    carrier.saveScreenshot("welcome");
    carrier.tapButtons("Carry for others");
    carrier.assertShows("0 payments");
    carrier.waitUntilInstalled();
    for (WalletTab tab : List.of(customer, seller, carrier)) {
      phones.disconnectAndReload(tab);
    }

    exchangePayment(customer, seller);
    seller.assertShows("Today €12.50 Pending €12.50");
    seller.saveScreenshot("pending");

    seller.tapButtons("Carry", "Show payments");
    carrier.tapButtons("Scan another phone");
    carrier.scanUntilShown(seller, "1 new payment");
    seller.saveScreenshot("hand-over");
    carrier.page().reload();
    phones.assertLedger("Rosa's Fruit", 0, 0);
    carrier.tapButtons("Done", "Carry for others");
    phones.reconnectPhone(carrier);
    carrier.assertShows("0 payments", "1 receipt");
    carrier.saveScreenshot("carry");
    phones.disconnectAndReload(carrier);

    carrier.tapButtons("Show receipts");
    seller.tapButtons("Done", "Scan");
    seller.scanUntilShown(carrier, "1 of your payments settled");
    seller.saveScreenshot("receipt");
    seller.tapButtons("Done");
    seller.assertShows("Today €12.50 Pending €0.00");
    seller.saveScreenshot("settled");

    phones.reconnectPhone(customer);
    customer.assertShows("Ready to spend €37.50", "Today €12.50 Pending €0.00");
    phones.assertLedger("Maya", 50_00, 37_50);
    phones.assertLedger("Rosa's Fruit", 12_50, 0);
  }

  @Test
  void sale_betweenWebAndJavaWallets_settlesInBothDirections() throws IOException {
    test.runCommand(
        "wallet", "enrol", phones.createCode("Café Java", 100_00), getDirectoryOption());
    runJavaWallet("load", "50");
    WalletTab web = phones.enrolPayer("Web 店");
    phones.disconnectAndReload(web);

    String javaReply = runJavaWallet("pay", "--yes", web.createRequest("7.25"));
    web.tapButtons("Continue the €7.25 sale", "Scan their payment");
    web.pasteCode(javaReply);
    web.assertShows("Accepted €7.25");
    assertThat(runJavaWallet("confirm", web.copyCode())).contains("accepted");
    web.tapButtons("Back");

    String webReply = web.payRequest(runJavaWallet("request", "3"), "€3.00");
    web.submitCode(runJavaWallet("accept", webReply), "Accepted.", "Café Java");

    web.tapButtons("Carry", "Show payments");
    runJavaWallet("relay", "import", web.copyCode());
    web.tapButtons("Done");
    runJavaWallet("sync");
    web.submitCode(runJavaWallet("relay", "export"), "2 of your payments settled");

    assertThat(
            new ObjectMapper().readTree(runJavaWallet("list", "--json")).findValuesAsText("state"))
        .containsExactly("settled", "settled");
    phones.assertLedger("Web 店", 57_25, 47_00);
    phones.assertLedger("Café Java", 53_00, 42_75);
  }

  /** Both phones reload after each step that stores something, and end on the home screen. */
  private static void exchangePayment(WalletTab customer, WalletTab seller) {
    seller.tapButtons("Sell");
    seller.typeAmount("12.5");
    seller.saveScreenshot("price");
    seller.tapButtons("Show code");
    seller.assertShows("Let the customer scan this");
    seller.page().reload();

    customer.tapButtons("Scan");
    customer.scanUntilShown(seller, "Rosa's Fruit");
    seller.saveScreenshot("request");
    customer.saveScreenshot("confirmation");
    customer.tapButtons("Pay €12.50");
    customer.assertShows("Show this to Rosa's Fruit");
    customer.page().reload();

    seller.tapButtons("Scan their payment");
    seller.scanUntilShown(customer, "Accepted");
    customer.saveScreenshot("reply");
    seller.saveScreenshot("accepted");
    seller.page().reload();

    customer.tapButtons("Scan their confirmation");
    customer.scanUntilShown(seller, "Accepted.");
    customer.saveScreenshot("payment");
    customer.tapButtons("Done");
    customer.assertShows("Pending €12.50", "€37.50 returns to your bank balance on");
    customer.saveScreenshot("customer");
    seller.tapButtons("Back");
  }

  private String runJavaWallet(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("wallet"));
    command.addAll(List.of(arguments));
    command.add(getDirectoryOption());
    return CommandResult.runOffpay(command.toArray(String[]::new)).requireSuccess();
  }

  private String getDirectoryOption() {
    return "--directory=" + home.resolve("wallet");
  }
}
