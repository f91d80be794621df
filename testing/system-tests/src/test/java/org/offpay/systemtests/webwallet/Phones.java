package org.offpay.systemtests.webwallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.offpay.admin.GatewayClients;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.SalesBlockChange;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.wallet.Consistency;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.network.TlsTunnel;
import org.offpay.localcluster.sample.SampleEnrolments;
import org.offpay.systemtests.support.TestBrowser;
import org.offpay.systemtests.support.TestCluster;

/** Browser profiles that each reach a gateway through their own tunnel, which a test can close. */
final class Phones implements AfterEachCallback {
  private final TestCluster test;
  private final TestBrowser browser;
  private final PortAllocator ports = new PortAllocator();
  private final Map<Integer, TlsTunnel> tunnelsByPort = new HashMap<>();

  Phones(TestCluster test, TestBrowser browser) {
    this.test = test;
    this.browser = browser;
  }

  WalletTab openWithoutWallet() throws IOException {
    return WalletTab.openLink(browser, startTunnel());
  }

  WalletTab enrolWallet(String name, long balance) throws IOException {
    URI origin = startTunnel();
    WalletTab tab =
        WalletTab.openLink(
            browser, WebWalletLinks.createEnrolmentLink(origin, createCode(name, balance)));
    tab.completeEnrolment();
    return tab;
  }

  /** Returns a wallet with a balance of 50.00 and an allowance of 50.00. */
  WalletTab enrolPayer(String name) throws IOException {
    WalletTab tab = enrolWallet(name, 100_00);
    tab.loadMoney("50");
    tab.assertShows("Ready to spend €50.00");
    return tab;
  }

  String createCode(String name, long balance) throws IOException {
    return SampleEnrolments.registerWallet(test.getBank().getBankApi(), name, balance);
  }

  /** Locks out the wallet's phone, and returns a new enrolment code. */
  String resetKey(String name) throws IOException {
    WalletDetails wallet = findWallet(name);
    test.getBank()
        .getBankApi()
        .execute(
            BankCalls.replaceKey(wallet.wallet(), new KeyReplacement(wallet.keyVersion(), null)));
    return createCode(name, 0);
  }

  /** Turns on airplane mode and reloads the page. Not even the service worker can connect. */
  void disconnectAndReload(WalletTab tab) throws IOException {
    closeTunnel(getPort(tab));
    tab.page().context().setOffline(true);
    tab.page().reload();
  }

  void reconnectPhone(WalletTab tab) throws IOException {
    startTunnel(getPort(tab));
    tab.page().context().setOffline(false);
  }

  void assertLedger(String name, long balance, long escrow) throws IOException {
    WalletDetails wallet = findWallet(name);
    assertThat(wallet.funds().balance()).as("balance of %s", name).isEqualTo(balance);
    assertThat(wallet.funds().escrow()).as("escrow of %s", name).isEqualTo(escrow);
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    try (ports) {
      for (TlsTunnel tunnel : tunnelsByPort.values()) {
        tunnel.close();
      }
    }
  }

  URI startTunnel() throws IOException {
    return startTunnel(ports.allocatePorts(1).port());
  }

  URI startTunnel(int port) throws IOException {
    GatewayClients clients = GatewayClients.load(test.getCluster().getDirectory().configFile());
    int gatewayIndex = tunnelsByPort.size() % clients.gateways().size();
    TlsTunnel tunnel =
        TlsTunnel.start(
            port, clients.gateways().get(gatewayIndex).publicAddress(), clients.publicTls());
    tunnelsByPort.put(port, tunnel);
    return tunnel.getOrigin();
  }

  void closeTunnel(int port) throws IOException {
    tunnelsByPort.remove(port).close();
  }

  private WalletDetails findWallet(String name) throws IOException {
    return test.getBank().getBankApi().execute(BankCalls.findWallet(name, Consistency.STRONG));
  }

  private static int getPort(WalletTab tab) {
    return URI.create(tab.page().url()).getPort();
  }

  void changeSalesBlock(String name, boolean isBlocked) throws IOException {
    test.getBank()
        .getBankApi()
        .execute(
            BankCalls.changeSalesBlock(
                findWallet(name).wallet(),
                new SalesBlockChange(isBlocked, UUID.randomUUID().toString(), null)));
  }
}
