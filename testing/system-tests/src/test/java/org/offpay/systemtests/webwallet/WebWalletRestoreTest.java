package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/** Browsers that outlive the ledger. */
class WebWalletRestoreTest {
  @RegisterExtension final TestCluster test = new TestCluster(new LocalClusterOptions(1, 1));
  @RegisterExtension final TestBrowser browser = new TestBrowser();
  @RegisterExtension final Phones phones = new Phones(test, browser);

  @Test
  void restore_losesTheAllowance_salesBecomeClaimsThatTheBankPays(@TempDir Path backup)
      throws IOException {
    WalletTab customer = phones.enrolWallet("Maya", 100_00);
    WalletTab seller = phones.enrolWallet("Rosa", 0);
    test.runCommand("backup", "create", backup.toString());
    WalletTab lostCustomer = phones.enrolPayer("Omar");
    phones.disconnectAndReload(lostCustomer);
    customer.loadMoney("50");
    seller.submitCode(customer.payRequest(seller.createRequest("7"), "€7.00"), "€7.00");
    seller.synchronize();
    seller.assertShows("Today €7.00 Pending €0.00");
    phones.disconnectAndReload(customer);
    phones.disconnectAndReload(seller);

    test.restoreCluster(backup);
    seller.submitCode(customer.payRequest(seller.createRequest("2"), "€2.00"), "Accepted €2.00");
    phones.reconnectPhone(seller);
    seller.assertShows("Claimed");
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(test.runCommand("bank", "claims", "list"))
                .containsPattern("7.00.* receipt")
                .containsPattern("2.00.* allowance"));
    phones.reconnectPhone(customer);
    customer.assertShows("Ready to spend €0.00", "May be claimed", "€9.00 was lost in a failure");
    customer.assertLacks("Rejected");
    phones.reconnectPhone(lostCustomer);
    lostCustomer.assertShows("€50.00 cannot be spent, because the bank may have lost this load");

    test.runCommand("bank", "claims", "pay", "--all", "--override-hold");
    seller.synchronize();
    seller.assertShows("Today €9.00 Pending €0.00", "Claim paid");
    phones.assertLedger("Rosa", 9_00, 0);
    phones.assertLedger("Maya", 91_00, 0);
  }
}
