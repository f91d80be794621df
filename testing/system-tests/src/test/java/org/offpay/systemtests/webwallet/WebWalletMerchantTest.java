package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Download;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.systemtests.support.TestBrowser;

/** Declines, refunds, takings, unloading and added devices, checked against the ledger. */
class WebWalletMerchantTest {
  @RegisterExtension static final ClassScopedCluster cluster = new ClassScopedCluster();
  @RegisterExtension final TestBrowser browser = new TestBrowser();
  @RegisterExtension final Phones phones = new Phones(cluster.test, browser);

  @Test
  void keepLoaded_afterAPayment_topsThePhoneUp() throws IOException {
    WalletTab customer = phones.enrolPayer("Prepared customer");
    WalletTab seller = phones.enrolWallet("Tea seller", 0);
    customer.tapButtons("Wallet", "Keep loaded: off", "6", "0");
    customer.saveScreenshot("keep-loaded");
    customer.tapButtons("Keep this loaded", "Back");
    customer.assertShows("Ready to spend €60.00");

    seller.submitCode(customer.payRequest(seller.createRequest("9"), "€9.00"), "Accepted");

    customer.assertShows("Ready to spend €60.00");
  }

  @Test
  void decline_scannedOrNot_costsTheCustomerNothing() throws IOException {
    WalletTab customer = phones.enrolPayer("Declined customer");
    WalletTab seller = phones.enrolWallet("Careful seller", 0);
    phones.disconnectAndReload(seller);
    seller.tapButtons("Wallet", "Limit per customer: none", "1");
    seller.saveScreenshot("limit");
    seller.tapButtons("Set limit");
    seller.assertShows("Limit per customer: €1.00");
    seller.tapButtons("Back");
    seller.submitCode(customer.payRequest(seller.createRequest("3"), "€3.00"), "Not paid");
    customer.assertShows("Today €3.00 Pending €0.00");

    phones.disconnectAndReload(customer);
    String reply = customer.payRequest(seller.createRequest("4"), "€4.00");
    seller.tapButtons("Scan");
    seller.pasteCode(reply);
    seller.assertShows("Not paid", "The customer gets this money back");
    seller.saveScreenshot("declined");
    customer.submitCode(seller.copyCode(), "Declined €4.00");
    seller.tapButtons("Back");
    customer.assertShows("€4.00 was declined. It returns to your bank");
    customer.saveScreenshot("declined-customer");
    phones.reconnectPhone(seller);
    seller.assertShows("Refunded", "Today €0.00", "Online");
    phones.reconnectPhone(customer);

    customer.assertShows("Refunded", "Today €0.00");
    customer.assertLacks("was declined");
    phones.assertLedger("Declined customer", 57_00, 43_00);
    phones.assertLedger("Careful seller", 0, 0);
  }

  @Test
  void takings_withAnUnscannedSaleAndARefund_equalTheBankAndTheExport() throws IOException {
    String sellerName = "श्री गणेश चाय एवं नाश्ता भंडार";
    WalletTab customer = phones.enrolPayer("Refunded customer");
    WalletTab seller = phones.enrolWallet(sellerName, 0);
    // The synchronization between the two sales sets the seller's clock back.
    seller.setBankTimeLag(Duration.ofSeconds(10));
    seller.submitCode(customer.payRequest(seller.createRequest("5"), "€5.00"), "Accepted");
    seller.requestPayment("8");
    customer.payRequest(seller.copyCode(), "€8.00");
    customer.assertShows("Today €13.00 Pending €0.00", sellerName);
    seller.synchronize();
    seller.assertShows("Money arrived €8.00");
    seller.saveScreenshot("money-arrived");
    seller.tapButtons("Back");
    seller.assertShows("Today €13.00", "Not scanned");
    seller.saveScreenshot("hindi-home");

    seller.openLatestPayment();
    seller.assertShows("you never scanned it");
    seller.saveScreenshot("unscanned");
    seller.tapButtons("Refund");
    seller.assertShows("goes back to");
    seller.saveScreenshot("refund");
    seller.tapButtons("Refund a part", "9", "Refund this amount");
    seller.assertShows("You can refund at most €8.00");
    seller.saveScreenshot("refund-too-large");
    seller.tapButtons("Delete", "2", "Refund this amount");
    seller.assertShows("Partly refunded €8.00", "Refunded €2.00");
    seller.tapButtons("Done", "Takings");

    seller.assertShows("€11.00 2 sales, after €2.00 refunded");
    phones.assertLedger(sellerName, 11_00, 0);
    assertThat(exportCsv(seller))
        .contains("Settled,EUR,5.00,0.00,5.00,", "Partly refunded,EUR,8.00,2.00,6.00,");
    customer.synchronize();
    customer.assertShows("Today €11.00");
    customer.tapButtons("History");
    assertThat(exportCsv(customer)).contains("Purchase,\"" + sellerName + "\"", ",2.00,-6.00,");
    customer.saveScreenshot("history");
  }

  @Test
  void load_twiceThenUnload_paysOneSaleAndReturnsTheRest() throws IOException {
    WalletTab visitor = phones.enrolWallet("Visitor", 5_00);
    WalletTab seller = phones.enrolWallet("Visitor's seller", 0);
    visitor.loadMoney("2");
    visitor.loadMoney("3");
    seller.submitCode(visitor.payRequest(seller.createRequest("3.5"), "€3.50"), "Accepted €3.50");

    visitor.tapButtons("Wallet", "Unload");
    visitor.assertShows("goes back to your bank balance now");
    visitor.saveScreenshot("unload");
    visitor.tapButtons("Unload €1.50");

    visitor.assertShows("Bank balance €1.50");
    seller.assertShows("Today €3.50 Pending €0.00");
    phones.assertLedger("Visitor", 1_50, 0);
  }

  @Test
  void addedDevice_sellsForTheOwnerUntilItIsRevoked() throws IOException {
    WalletTab customer = phones.enrolPayer("Stall customer");
    WalletTab owner = phones.enrolWallet("Tea stall", 0);
    WalletTab staff = enrolTill("Tea stall", "Asha");

    staff.submitCode(customer.payRequest(staff.createRequest("4"), "€4.00"), "Accepted");
    owner.submitCode(customer.payRequest(owner.createRequest("1"), "€1.00"), "Accepted");
    staff.assertShows("Today €4.00 Pending €0.00");
    staff.saveScreenshot("device");
    staff.openLatestPayment();
    staff.assertShows("Settled €4.00");
    staff.assertLacks("Refund");
    staff.tapButtons("Done");
    cluster.test.runCommand("bank", "device", "revoke", "Tea stall", "Asha");
    staff.synchronize();
    staff.assertShows("The bank no longer accepts this phone");

    owner.synchronize();
    owner.tapButtons("Takings");
    owner.assertShows("€5.00 2 sales Asha €4.00 This phone €1.00");
    owner.saveScreenshot("takings");
    owner.tapButtons("Back");
    owner.page().getByText("+€4.00").tap();
    owner.tapButtons("Refund", "Refund €4.00");
    owner.assertShows("Refunded €4.00", "Sold by Asha");
    phones.assertLedger("Tea stall", 1_00, 0);
  }

  @Test
  void refund_ofAnEarlierDay_countsTodayWhetherQueuedOrPaid() throws IOException {
    WalletTab customer = phones.enrolPayer("Next day customer");
    WalletTab seller = phones.enrolWallet("Next day seller", 0);
    seller.submitCode(customer.payRequest(seller.createRequest("8"), "€8.00"), "Accepted");
    seller.assertShows("Today €8.00 Pending €0.00");
    phones.disconnectAndReload(seller);
    // The bank's clock dates a refund and cannot be advanced, so the sale moves back by a day.
    seller.queryDatabase(
        "database.put('payments', { ...(await database.getAll('payments'))[0], soldAtMillis: Date.now() - 86400000 })");
    seller.submitCode(customer.payRequest(seller.createRequest("5"), "€5.00"), "Accepted");
    seller.page().getByText("+€8.00").tap();
    seller.tapButtons("Refund", "Refund €8.00", "Done");

    seller.assertShows("Today -€3.00", "€8.00 is still to be refunded");
    seller.tapButtons("Takings");
    assertThat(exportCsv(seller)).containsPattern(",Refund,.*,Pending,EUR,0.00,8.00,-8.00,");
    phones.reconnectPhone(seller);

    seller.assertShows("-€3.00 1 sale, after €8.00 refunded", "€8.00 1 sale");
    assertThat(exportCsv(seller))
        .containsPattern(",Sale,.*,EUR,8.00,0.00,8.00,")
        .containsPattern(",Refund,.*,Settled,EUR,0.00,8.00,-8.00,");
  }

  @Test
  void takings_onAReplacementPhone_includeEarlierSales() throws IOException {
    WalletTab customer = phones.enrolPayer("Earlier customer");
    WalletTab lostPhone = phones.enrolWallet("Replaced seller", 0);
    lostPhone.submitCode(customer.payRequest(lostPhone.createRequest("9"), "€9.00"), "Accepted");
    lostPhone.assertShows("Today €9.00 Pending €0.00");

    WalletTab newPhone = phones.openWithoutWallet();
    newPhone.openFragment("code=" + phones.resetKey("Replaced seller"));
    newPhone.tapButtons("Set up my wallet");
    newPhone.assertShows("Today €9.00", "Another phone", "Online");
    newPhone.assertLacks("Not ready for offline use");
    WalletTab newCustomer = phones.openWithoutWallet();
    newCustomer.openFragment("code=" + phones.resetKey("Earlier customer"));
    newCustomer.tapButtons("Set up my wallet");
    newCustomer.assertShows("Purchases", "Today €9.00", "Replaced seller");

    // Release 0.6.0 stored a cursor after the sale, and no record of it.
    phones.disconnectAndReload(newPhone);
    newPhone.queryDatabase(
        """
        Promise.all([database.clear('payments'), database.put('settings',
          { ...(await database.get('settings', 'account')), isCursorComplete: undefined }, 'account')])
        """);
    newPhone.page().reload();
    phones.reconnectPhone(newPhone);
    newPhone.openLatestPayment();
    newPhone.tapButtons("Refund", "Refund €9.00");
    newPhone.assertShows("Refunded €9.00");
    phones.assertLedger("Replaced seller", 0, 0);
  }

  @Test
  void cancelledSale_onATillWithoutRefunds_isPassedToTheOwner() throws IOException {
    WalletTab customer = phones.enrolPayer("Kiosk customer");
    WalletTab owner = phones.enrolWallet("Kiosk", 0);
    WalletTab till = enrolTill("Kiosk", "Ben");
    till.requestPayment("9");
    String request = till.copyCode();
    till.tapButtons("Cancel sale");
    customer.payRequest(request, "€9.00");
    customer.assertShows("Today €9.00 Pending €0.00");
    till.synchronize();
    owner.synchronize();
    owner.assertShows("Ben cancelled a sale that was paid. Tap to refund €9.00.", "Today €0.00");

    till.tapButtons("The owner must refund €9.00. Tap for the code.");
    owner.tapButtons("Scan");
    owner.scanUntilShown(till, "goes back to");
    owner.tapButtons("Refund €9.00");

    owner.assertShows("Refunded €9.00");
    till.synchronize();
    till.assertShows("Refunded €9.00");
    phones.assertLedger("Kiosk", 0, 0);
  }

  /** Adds a device that may not refund. */
  private WalletTab enrolTill(String walletName, String deviceName) throws IOException {
    String output =
        cluster.test.runCommand("bank", "device", "add", walletName, deviceName, "--no-refunds");
    WalletTab till = phones.openWithoutWallet();
    till.openFragment(output.replaceFirst("(?s).*#(code=[\\w-]+).*", "$1"));
    till.tapButtons("Set up my wallet");
    till.assertShows(walletName, "Selling as " + deviceName);
    return till;
  }

  private static String exportCsv(WalletTab tab) throws IOException {
    Download download = tab.page().waitForDownload(() -> tab.tapButtons("Export as CSV"));
    return Files.readString(download.path());
  }

  @Test
  void sell_salesBlocked_isRefusedUntilTheBankAllowsThem() throws IOException {
    WalletTab seller = phones.enrolWallet("Blocked seller", 0);
    phones.changeSalesBlock("Blocked seller", true);
    phones.disconnectAndReload(seller);
    phones.reconnectPhone(seller);
    seller.assertShows("Online");

    seller.requestPayment("3");
    seller.assertShows("The bank has stopped this wallet's sales");
    seller.tapButtons("Back");
    phones.changeSalesBlock("Blocked seller", false);
    phones.disconnectAndReload(seller);
    phones.reconnectPhone(seller);
    seller.assertShows("Online");

    assertThat(seller.createRequest("3")).isNotEmpty();
  }
}
