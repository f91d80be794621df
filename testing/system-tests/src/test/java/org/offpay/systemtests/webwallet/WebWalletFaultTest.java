package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Dialog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/** The web wallet with concurrent tabs, lost answers, wrong codes and changes at the bank. */
class WebWalletFaultTest {
  /** Delays each signature, so that two tabs that pay without isolation read the same serial. */
  private static final String CLICK_ON_BROADCAST =
      """
      button => {
        const sign = SubtleCrypto.prototype.sign.bind(crypto.subtle);
        crypto.subtle.sign = (...parameters) =>
          new Promise(resolve => setTimeout(resolve, 500)).then(() => sign(...parameters));
        window.trigger = new BroadcastChannel("trigger");
        trigger.addEventListener("message", () => button.click(), { once: true });
      }
      """;

  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));
  @RegisterExtension final TestBrowser browser = new TestBrowser();
  @RegisterExtension final Phones phones = new Phones(test, browser);

  @Test
  void pay_inTwoTabsAtOnce_usesEachSerialAndRequestOnce() throws IOException {
    WalletTab firstTab = phones.enrolPayer("Customer");
    WalletTab seller = phones.enrolWallet("Seller", 0);
    phones.disconnectAndReload(firstTab);
    List<WalletTab> tabs = List.of(firstTab, firstTab.duplicateTab());

    List<String> replies = payAtOnce(tabs, seller.createRequest("2"), seller.createRequest("2"));
    String sharedRequest = seller.createRequest("2");
    List<String> sharedReplies = payAtOnce(tabs, sharedRequest, sharedRequest);

    assertThat(sharedReplies.get(1)).isEqualTo(sharedReplies.get(0));
    assertThat(
            firstTab.queryDatabase(
                "(await database.getAll('payments')).map(record => record.payment.serial).sort()"))
        .isEqualTo(List.of(0, 1, 2));
    assertThat(
            firstTab.queryDatabase(
                "(await database.get('settings', 'walletKey')).privateKey.extractable"))
        .isEqualTo(false);
    tabs.forEach(tab -> tab.assertShows("Ready to spend €44.00"));
    // Online, the seller would refund the two earlier sales before she scans them.
    phones.disconnectAndReload(seller);
    firstTab.tapButtons("Carry", "Show payments");
    seller.tapButtons("Scan");
    seller.scanUntilShown(firstTab, "2 codes read");
    seller.assertShows("3 new payments");
    seller.tapButtons("Done");
    replies.forEach(reply -> seller.submitCode(reply, "Different sale €2.00"));
    seller.submitCode(sharedReplies.get(0), "Accepted €2.00");
    phones.reconnectPhone(seller);
    seller.assertShows("Today €6.00 Pending €0.00");
    phones.assertLedger("Customer", 50_00, 44_00);
  }

  @Test
  void load_withWrongClockAndLostAnswer_movesTheMoneyOnce() throws IOException {
    WalletTab customer = phones.enrolWallet("Customer", 100_00);
    customer.setClockError(Duration.ofDays(400));
    customer.submitLoad("101");
    customer.assertShows("Your bank balance does not cover that amount");
    customer.saveScreenshot("error");
    customer.tapButtons("Done");

    customer.dropLoadAnswers();
    customer.submitLoad("30");
    customer.assertShows("Waiting for signal");
    phones.assertLedger("Customer", 70_00, 30_00);
    customer.tapButtons("Back");
    customer.assertShows("Loading: €30.00", "Ready to spend €0.00");
    phones.disconnectAndReload(customer);
    customer.page().context().unrouteAll();
    phones.reconnectPhone(customer);

    customer.assertShows("Ready to spend €30.00");
    phones.assertLedger("Customer", 70_00, 30_00);
  }

  @Test
  void scan_duringASale_showsAcceptedOnlyForAReplyToItsRequest() throws IOException {
    String sellerName = "<img src=x> & WWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWW";
    WalletTab customer = phones.enrolPayer("Customer");
    WalletTab seller = phones.enrolWallet(sellerName, 0);
    phones.disconnectAndReload(customer);
    customer.submitCode(seller.createRequest("60"), "This costs €60.00, but you have €50.00");
    String earlierReply = customer.payRequest(seller.createRequest("1"), "€1.00");
    String fullPriceReply = customer.payRequest(seller.createRequest("20"), "€20.00");
    customer.assertShows(sellerName);
    customer.saveScreenshot("long-name");

    seller.requestPayment("20");
    seller.tapButtons("Scan their payment");
    seller.pasteCode("a menu");
    seller.assertShows("This is not a valid offpay code");
    seller.pasteCode(customer.createRequest("20"));
    seller.assertShows("This code asks you for money");
    seller.pasteCode(earlierReply);
    seller.assertShows("Different sale €1.00", "€20.00 is still due");
    seller.saveScreenshot("different-sale");
    seller.tapButtons("Back to this sale", "Scan their payment");
    seller.pasteCode(earlierReply);
    seller.assertShows("Already counted €1.00");
    seller.tapButtons("Back to this sale", "Scan their payment");
    seller.pasteCode(fullPriceReply);
    seller.assertShows("Different sale €20.00", "€20.00 is still due");
    seller.tapButtons("Back to this sale");
    seller.assertShows("Change price");
    String reply = customer.payRequest(seller.copyCode(), "€20.00");
    seller.tapButtons("Scan their payment");
    seller.pasteCode(reply);
    seller.assertShows("Accepted €20.00");
  }

  @Test
  void wallet_afterKeyRevocationAndReenrolment_spendsOnlyWhatIsSafe() throws IOException {
    WalletTab customer = phones.enrolPayer("Customer");
    WalletTab seller = phones.enrolWallet("Seller", 0);
    String oldRequest = seller.createRequest("5");
    test.runCommand("keys", "rotate", "signing", "sealing");
    test.runCommand("keys", "revoke", "signing", "1");
    test.runCommand("keys", "revoke", "sealing", "1");
    TestCluster.waitUntilAsserted(
        () -> {
          customer.synchronize();
          seller.synchronize();
          String keyId = "(await database.get('settings', 'account')).certificate.signingKeyId";
          assertThat(List.of(customer.queryDatabase(keyId), seller.queryDatabase(keyId)))
              .containsOnly(2);
        });

    customer.submitCode(oldRequest, "Do not pay it", "The seller must connect once");
    seller.submitCode(customer.payRequest(seller.createRequest("5"), "€5.00"), "Accepted €5.00");
    customer.assertShows("Today €5.00 Pending €0.00");

    seller.openFragment("code=" + phones.resetKey("Seller"));
    seller.tapButtons("Set up my wallet");
    seller.assertShows("Today €5.00", "Online");

    customer.page().onceDialog(Dialog::accept);
    customer.tapButtons("Wallet");
    customer.assertShows("€45.00 left", "198 more payments");
    customer.saveScreenshot("account");
    customer.tapButtons("Remove wallet from this phone");
    customer.page().getByLabel("Paste your enrolment link").fill(phones.resetKey("Customer"));
    customer.page().keyboard().press("Enter");
    customer.assertShows("€45.00 was loaded on another phone", "Ready to spend €0.00");
  }

  @Test
  void carry_packetWhoseReceiptIsRevoked_isTakenAgain() throws IOException {
    WalletTab carrier = phones.enrolPayer("Carrier");
    WalletTab customer = phones.enrolPayer("Customer");
    WalletTab seller = phones.enrolWallet("Seller", 0);
    phones.disconnectAndReload(seller);
    phones.disconnectAndReload(carrier);
    seller.submitCode(customer.payRequest(seller.createRequest("5"), "€5.00"), "Accepted");
    customer.tapButtons("Carry", "Show receipts");
    carrier.submitCode(customer.copyCode(), "1 new receipt");
    test.runCommand("keys", "rotate", "signing");
    test.runCommand("keys", "revoke", "signing", "1");
    TestCluster.waitUntilAsserted(
        () -> {
          customer.synchronize();
          String keyIds =
              "(await database.getAll('verdicts')).map(record => record.verdict.signingKeyId)";
          assertThat(customer.queryDatabase(keyIds)).isEqualTo(List.of(2));
        });
    Object revocations =
        customer.queryDatabase(
            """
            (await import('/wallet/protocol/peer-text.js')).formatMessage(
              (await import('/wallet/protocol/messages.js')).RELAY_BUNDLE,
              { packets: [], verdicts: [], certificates: [],
                revocations: (await database.get('settings', 'bank')).keys.revocations })
            """);
    seller.submitCode((String) revocations, "1 code read");

    seller.tapButtons("Carry", "Show payments");
    carrier.tapButtons("Scan");
    carrier.scanUntilShown(seller, "1 code read");

    carrier.assertShows("1 new payment");
  }

  @Test
  void sell_withAnOutdatedCurrency_isNotPaidUntilTheSellerConnects() throws IOException {
    WalletTab seller = phones.enrolWallet("Seller", 0);
    phones.disconnectAndReload(seller);
    test.runCommand("bank", "policy", "--currency=JPY", "--minor-unit-digits=0");
    WalletTab customer = phones.openWithoutWallet();
    customer.openFragment("code=" + phones.createCode("Customer", 60_000));
    customer.tapButtons("Set up my wallet");
    customer.assertShows("Your bank balance is ¥60,000");
    customer.loadMoney("60000");

    customer.submitCode(seller.createRequest("500"), "The two phones have different currencies");
    phones.reconnectPhone(seller);
    seller.assertShows("Your bank balance is ¥0");
    seller.assertLacks("Continue the");

    seller.submitCode(customer.payRequest(seller.createRequest("500"), "¥500"), "Accepted ¥500");
  }

  private static List<String> payAtOnce(List<WalletTab> tabs, String... requests) {
    for (int index = 0; index < tabs.size(); index++) {
      WalletTab tab = tabs.get(index);
      tab.tapButtons("Scan");
      tab.pasteCode(requests[index]);
      tab.findButton("Pay €2.00").evaluate(CLICK_ON_BROADCAST);
    }
    tabs.get(0).page().evaluate("new BroadcastChannel('trigger').postMessage(null)");
    List<String> replies = tabs.stream().map(WalletTab::copyCode).toList();
    tabs.forEach(tab -> tab.tapButtons("Done"));
    return replies;
  }
}
