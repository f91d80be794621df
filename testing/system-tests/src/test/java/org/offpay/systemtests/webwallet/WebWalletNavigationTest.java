package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.systemtests.support.TestBrowser;

/** Opening the app, the home screen, and moving through its lists. */
class WebWalletNavigationTest {
  @RegisterExtension static final ClassScopedCluster cluster = new ClassScopedCluster();
  @RegisterExtension final TestBrowser browser = new TestBrowser();
  @RegisterExtension final Phones phones = new Phones(cluster.test, browser);

  @Test
  void open_offlineWithoutTheFinalSlash_showsTheWallet() throws IOException {
    WalletTab tab = phones.enrolWallet("Typist", 0);
    tab.waitUntilInstalled();
    phones.disconnectAndReload(tab);

    tab.page().navigate(tab.page().url().replaceFirst("/$", ""));

    tab.assertShows("Typist", "Your bank balance is");
  }

  @Test
  void history_showMoreOrBackFromAPayment_keepsTheScrollPosition() throws IOException {
    WalletTab customer = phones.enrolPayer("Regular");
    WalletTab seller = phones.enrolWallet("Busy seller", 0);
    seller.submitCode(customer.payRequest(seller.createRequest("1"), "€1.00"), "Accepted");
    seller.assertShows("Pending €0.00");
    seller.queryDatabase(
        """
        database.getAll('payments').then(([sale]) => Promise.all(Array.from({ length: 80 },
          (_, index) => database.put('payments', { ...sale, paymentId: `${index}` }))))
        """);
    seller.tapButtons("History");
    seller.findButton("Show more").scrollIntoViewIfNeeded();
    int scrollTop = getScrollTop(seller);
    assertThat(scrollTop).isPositive();

    seller.tapButtons("Show more");
    seller.assertLacks("Show more");
    assertThat(getScrollTop(seller)).isEqualTo(scrollTop);

    for (Runnable goBack :
        new Runnable[] {
          () -> seller.findButton("Back").tap(), () -> seller.page().evaluate("history.back()")
        }) {
      seller.page().locator(".payments button").nth(48).tap();
      seller.assertShows("Reference");
      goBack.run();
      seller.assertShows("History", "Export as CSV");
      assertThat(getScrollTop(seller)).isEqualTo(scrollTop);
    }
    seller.tapButtons("Back");
    seller.assertShows("Today");
  }

  @Test
  void home_lockedOutPhone_offersNothingToSpend() throws IOException {
    WalletTab customer = phones.enrolPayer("Locked out");

    phones.resetKey("Locked out");
    customer.synchronize();

    customer.assertShows("Cannot be spent €50.00", "the bank has locked this phone out");
    customer.assertLacks("Ready to spend");
    customer.saveScreenshot("locked-out");
  }

  private static int getScrollTop(WalletTab tab) {
    return (Integer) tab.page().evaluate("Math.round(document.querySelector('main').scrollTop)");
  }
}
