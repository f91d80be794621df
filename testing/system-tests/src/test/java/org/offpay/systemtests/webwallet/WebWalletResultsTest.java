package org.offpay.systemtests.webwallet;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/** The result of a scan when a sale was skipped, abandoned or rejected. */
class WebWalletResultsTest {
  @RegisterExtension static final ClassScopedCluster cluster = new ClassScopedCluster();
  @RegisterExtension final TestBrowser browser = new TestBrowser();
  @RegisterExtension final Phones phones = new Phones(cluster.test, browser);

  @Test
  void scan_paymentOfASaleThatIsOver_isAlreadyCounted() throws IOException {
    WalletTab customer = phones.enrolPayer("Returning customer");
    WalletTab seller = phones.enrolWallet("Hurried seller", 0);
    String closedReply = payUnscanned(customer, seller, "4");
    seller.tapButtons("Next sale");
    seller.findButton("Show code").waitFor();
    seller.tapButtons("Back");
    seller.submitCode(closedReply, "Already counted €4.00");

    String oldReply = payUnscanned(customer, seller, "5");
    seller.tapButtons("Back");
    seller.assertShows("Today €9.00");
    phones.disconnectAndReload(seller);
    seller.setClockError(Duration.ofDays(1));
    seller.submitCode(oldReply, "Already counted €5.00");
  }

  @Test
  void sell_afterLeavingASale_chargesOnce() throws IOException {
    WalletTab customer = phones.enrolPayer("Overcharged customer");
    WalletTab seller = phones.enrolWallet("Mistyping seller", 0);
    phones.disconnectAndReload(seller);
    customer.payRequest(seller.createRequest("8"), "€8.00");
    String reply = customer.payRequest(seller.createRequest(".8"), "€0.80");
    seller.requestPayment(".8");
    seller.tapButtons("Scan their payment");
    seller.pasteCode(reply);
    seller.assertShows("Different sale €0.80");
    customer.assertShows("Today €8.80 Pending €0.00");

    phones.reconnectPhone(seller);

    seller.assertShows("Online");
    phones.assertLedger("Mistyping seller", 80, 0);
    seller.saveScreenshot("same-purchase");
    seller.tapButtons("Same purchase", "Done");
    seller.assertShows("Today €0.80", "Refunded");
    seller.assertLacks("Continue the");
  }

  @Test
  void sell_onlineAfterLeavingAPaidSale_chargesOnce() throws IOException {
    WalletTab customer = phones.enrolPayer("Online customer");
    WalletTab seller = phones.enrolWallet("Online seller", 0);
    String reply = payUnscanned(customer, seller, "3");
    seller.tapButtons("Back", "Sell");
    seller.assertShows("You keep €3.00 that you have not scanned");
    seller.saveScreenshot("price-after-unscanned");
    seller.tapButtons("3", "Show code", "Scan their payment");
    seller.pasteCode(reply);
    seller.assertShows("Different sale €3.00");
    seller.tapButtons("Same purchase", "Done");

    // The mistyped price arrives while she types the right one.
    String request = seller.createRequest("8");
    seller.tapButtons("Sell");
    customer.payRequest(request, "€8.00");
    customer.assertShows("Today €11.00 Pending €0.00");
    seller.synchronize();
    seller
        .page()
        .waitForCondition(() -> seller.queryDatabase("database.count('payments')").equals(2));
    seller.assertShows("A payment of it that you have not scanned goes back");
    seller.tapButtons("1", "Show code", "Cancel sale");
    seller.assertShows("Today €3.00", "Refunded");

    payUnscanned(customer, seller, "5");
    seller.tapButtons("Cancel sale");
    TestCluster.waitUntilAsserted(() -> phones.assertLedger("Online seller", 3_00, 0));

    customer.synchronize();
    customer.assertShows("Today €3.00");
    customer.tapButtons("Scan");
    customer.pasteCode(seller.createRequest("5"));
    customer.findButton("Pay €5.00").waitFor();
    customer.assertLacks("second payment");
  }

  @Test
  void rejection_afterTheScan_replacesAcceptedAndCountsTowardsTheLimit() throws IOException {
    WalletTab customer = phones.enrolPayer("Double spender");
    WalletTab seller = phones.enrolWallet("Cheated seller", 0);
    WalletTab firstSeller = phones.enrolWallet("First seller", 0);
    // Without its counter, the first load is not merged into the second.
    customer.page().evaluate("localStorage.clear()");
    customer.loadMoney("5");
    phones.disconnectAndReload(customer);
    firstSeller.submitCode(
        customer.payRequest(firstSeller.createRequest("50"), "€50.00"), "Accepted");
    firstSeller.assertShows("Today €50.00 Pending €0.00");
    customer.queryDatabase(
        """
        Promise.all([localStorage.clear(), database.clear('payments'),
          ...(await database.getAll('allowances')).map(record =>
            database.put('allowances', { ...record, usedSerialCount: 0, spentAmount: 0 }))])
        """);
    String doubleSpend = customer.payRequest(seller.createRequest("50"), "€50.00");

    seller.submitCode(doubleSpend, "Not paid", "The payer spent the same money twice");

    seller.tapButtons("The bank rejected a sale of €50.00.", "Done");
    seller.assertLacks("The bank rejected a sale");

    seller.tapButtons("Wallet", "Limit per customer: none", "5", "0", "Set limit");
    seller.assertShows("Limit per customer: €50.00");
    seller.tapButtons("Back");
    phones.disconnectAndReload(seller);
    // A rejection that a relay brings comes without the deny list.
    seller.queryDatabase("database.delete('settings', 'denyList')");
    seller.submitCode(
        customer.payRequest(seller.createRequest("5"), "€5.00"),
        "Not paid",
        "limit for one customer");
  }

  /** Returns the reply, and leaves the seller on "Money arrived". */
  private static String payUnscanned(WalletTab customer, WalletTab seller, String amount) {
    seller.requestPayment(amount);
    String reply = customer.payRequest(seller.copyCode(), "€" + amount + ".00");
    customer.assertShows("Pending €0.00");
    seller.synchronize();
    seller.assertShows("Money arrived");
    return reply;
  }
}
