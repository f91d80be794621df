package org.offpay.systemtests.webwallet;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.systemtests.support.TestBrowser;

/** What the screens say after slips of the finger, wrong links and the passing of time. */
class WebWalletScreensTest {
  /** Taps the button's left part, and the same point as soon as the next screen is rendered. */
  private static final String DOUBLE_TAP =
      """
      button => new Promise(resolve => {
        const { left, top, height } = button.getBoundingClientRect();
        const event = { clientX: left + 40, clientY: top + height / 4, bubbles: true, detail: 1 };
        const tapPoint = () => document.elementFromPoint(event.clientX, event.clientY)
          .dispatchEvent(new MouseEvent("click", event));
        new MutationObserver((_, observer) => {
          if (!document.querySelector(".keypad")) return;
          observer.disconnect();
          tapPoint();
          resolve(document.elementsFromPoint(event.clientX, event.clientY)
            .find(element => element.matches("button"))?.ariaLabel);
        }).observe(document.body, { childList: true, subtree: true });
        tapPoint();
      })
      """;

  @RegisterExtension static final ClassScopedCluster cluster = new ClassScopedCluster();
  @RegisterExtension final TestBrowser browser = new TestBrowser();
  @RegisterExtension final Phones phones = new Phones(cluster.test, browser);

  @Test
  void start_keyGenerationFails_refusesOnlyAnUnsupportedAlgorithm() throws IOException {
    WalletTab tab = phones.enrolWallet("Key generation", 0);

    tab.page()
        .addInitScript(
            "crypto.subtle.generateKey = () => Promise.reject(new DOMException('', 'OperationError'))");
    tab.page().reload();
    tab.assertShows("Your bank balance is");

    tab.page()
        .addInitScript(
            "crypto.subtle.importKey = () => Promise.reject(new DOMException('', 'NotSupportedError'))");
    tab.page().reload();
    tab.assertShows("This browser is too old");
  }

  @Test
  void sell_doubleTap_pressesNoKey() throws IOException {
    WalletTab seller = phones.enrolWallet("Double tap", 0);
    seller.page().clock().pauseAt(System.currentTimeMillis() + Duration.ofMinutes(3).toMillis());

    Object keyUnderFinger = seller.findButton("Sell").evaluate(DOUBLE_TAP);

    org.assertj.core.api.Assertions.assertThat(keyUnderFinger).isEqualTo(".");
    seller.page().clock().resume();
    seller.typeAmount("3.50");
    assertThat(seller.page().getByLabel("Amount in EUR")).hasValue("3.50");
  }

  @Test
  void sell_wrongPrice_isRefusedChangedOrCancelled() throws IOException {
    WalletTab customer = phones.enrolPayer("Wrong price customer");
    WalletTab seller = phones.enrolWallet("Wrong price seller", 0);
    phones.disconnectAndReload(seller);
    seller.requestPayment("1001");
    seller.assertShows("The bank allows at most €1,000.00 for one sale");
    seller.saveScreenshot("price-over-limit");
    seller.tapButtons("Delete", "Delete", "Show code");
    String mistypedReply = customer.payRequest(seller.copyCode(), "€10.00");

    seller.tapButtons("Change price", "1", "Show code", "Scan their payment");
    seller.pasteCode(mistypedReply);
    seller.assertShows("Not paid", "This sale was cancelled");
    seller.tapButtons("Back to this sale", "Cancel sale");
    customer.assertShows("Today €10.00 Pending €0.00");
    phones.reconnectPhone(seller);

    seller.assertShows("Today €0.00", "Refunded");
    seller.assertLacks("Continue the");
    phones.assertLedger("Wrong price customer", 60_00, 40_00);
  }

  @Test
  void scan_fromTheHomeScreen_isGreenOnlyForTheOpenSaleAndOnlyOnce() throws IOException {
    WalletTab customer = phones.enrolPayer("Home scan customer");
    WalletTab seller = phones.enrolWallet("Home scan seller", 0);
    phones.disconnectAndReload(customer);
    String cheapReply = customer.payRequest(seller.createRequest(".35"), "€0.35");
    String reply = customer.payRequest(seller.createRequest("3.5"), "€3.50");
    seller.submitCode(cheapReply, "Different sale €0.35", "€3.50 is still due");
    seller.tapButtons("Scan");
    seller.pasteCode(reply);
    seller.assertShows("Accepted €3.50 Paid on");

    // A synchronization would correct the clock, and so cancel the simulated 10 minutes.
    phones.disconnectAndReload(seller);
    seller.setClockError(Duration.ofMinutes(10));
    seller.page().reload();
    seller.assertShows("Earlier sale €3.50");
    seller.saveScreenshot("earlier-sale");
    seller.tapButtons("Back");
    seller.assertShows("Today €3.85");
    seller.page().goForward();
    seller.page().waitForFunction("history.state === null");

    seller.assertShows("Today €3.85");
    seller.assertLacks("Continue the");
  }

  @Test
  void enrolmentLink_ownForeignOrBroken_opensTheWalletOrSaysWhyNot() throws IOException {
    String code = phones.createCode("Link owner", 7_00);
    WalletTab tab = phones.openWithoutWallet();
    for (String fragment : List.of("code=" + code.substring(0, 20), "code=", "cod")) {
      tab.openFragment(fragment);
      tab.assertShows("Broken link", "Copy all of it");
      tab.saveScreenshot("broken-link");
      tab.tapButtons("Back");
      tab.assertLacks("Broken link");
    }
    tab.openFragment("code=" + code);
    tab.completeEnrolment();
    phones.disconnectAndReload(tab);

    tab.openFragment("code=" + phones.createCode("Link stranger", 0));
    tab.assertShows("Another wallet");
    tab.openFragment("code=" + code);
    tab.assertShows("Link owner", "Your bank balance is €7.00");
  }

  @Test
  void home_leftOpen_followsTheBank() throws IOException {
    WalletTab tab = phones.enrolWallet("Left open", 1_00);
    tab.page().clock().install();
    tab.page().reload();
    tab.assertShows("Online");
    cluster.test.runCommand("bank", "deposit", "Left open", "2", "--reference=second");

    tab.page().clock().fastForward(Duration.ofMinutes(1).toMillis());

    tab.assertShows("Your bank balance is €3.00", "Online");
  }

  @Test
  void home_afterExpiryAndDeadline_explainsEachAmount() throws IOException {
    WalletTab customer = phones.enrolPayer("Late customer");
    WalletTab seller = phones.enrolWallet("Late seller", 0);
    // Without its counter, the first load cannot be merged into the second.
    customer.page().evaluate("localStorage.clear()");
    customer.loadMoney("7");
    customer.assertShows("€50.00 returns to your bank", "€7.00 returns to your bank");
    phones.disconnectAndReload(customer);
    phones.disconnectAndReload(seller);
    seller.submitCode(customer.payRequest(seller.createRequest("9"), "€9.00"), "Accepted");

    customer.setClockError(Duration.ofDays(8));
    customer.page().reload();
    seller.setClockError(Duration.ofDays(15));
    seller.page().reload();

    customer.assertShows("Ready to spend €0.00", "€41.00 expired on", "€7.00 expired on");
    customer.saveScreenshot("expired");
    customer.setClockError(Duration.ofDays(15));
    customer.page().reload();
    customer.assertShows("is due back in your bank balance");
    seller.assertShows("€9.00 is past its deadline");
    seller.openLatestPayment();
    seller.assertShows("Overdue €9.00");
    seller.saveScreenshot("overdue");
    storeRejection(seller, "expired");
    seller.assertShows("It reached the bank too late");
    seller.assertLacks("claim");
    storeRejection(seller, "overspend");
    seller.assertShows("Copy the claim for your bank");
  }

  @Test
  void notices_afterTheirCauseHasEnded_areWithdrawn() throws IOException {
    WalletTab customer = phones.enrolWallet("Notified customer", 10_00);
    WalletTab seller = phones.enrolWallet("Notified seller", 0);
    customer.submitLoad("10");
    customer.assertShows("You can now spend it");
    customer.tapButtons("Back");
    String request = seller.createRequest("3");
    String reply = customer.payRequest(request, "€3.00");
    customer.tapButtons("Wallet", "Unload", "Unload €7.00");
    customer.assertShows("Bank balance €7.00");
    customer.tapButtons("Back");
    customer.assertShows("Earlier load: €10.00");

    seller.submitCode(reply, "Accepted");
    seller.openLatestPayment();
    seller.tapButtons("Refund", "Refund €3.00");
    seller.assertShows("Refunded €3.00");
    seller.tapButtons("Done");
    seller.submitCode(reply, "Already counted", "You have refunded €3.00");
    customer.synchronize();
    customer.submitCode(request, "The money is back in the customer's bank balance");

    customer.page().context().route("**/v1/sync", route -> route.abort());
    customer.synchronize();
    customer.assertShows("Offline");
    customer.synchronize();
    customer.assertShows("cannot be reached");
    customer.page().context().unrouteAll();
    customer.assertShows("Online");
    customer.assertLacks("cannot be reached");
  }

  /** A real rejection for lateness would need a deadline that races with the sale. */
  private static void storeRejection(WalletTab tab, String outcome) {
    tab.queryDatabase(
        "database.put('payments', { ...(await database.getAll('payments'))[0], state: 'rejected',"
            + (" verdict: { outcome: '" + outcome + "' } })"));
    tab.page().reload();
  }
}
