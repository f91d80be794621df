package org.offpay.cli.demo;

import java.io.IOException;
import java.net.URI;
import org.offpay.admin.GatewayClients;
import org.offpay.api.wallet.WebWalletLinks;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.network.TlsTunnel;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.localcluster.sample.SampleEnrolments;

/** Prints enrolment links that work in a browser on this machine, until the process exits. */
final class DemoWebWallets {
  private static final long CUSTOMER_BALANCE = 100_00;

  private DemoWebWallets() {}

  static void printLinks(LocalCluster cluster, SampleBank bank, DemoPrinter printer)
      throws IOException {
    GatewayClients gateways = GatewayClients.load(cluster.getDirectory().configFile());
    printer.printStep("Pay in a browser: open each link in its own window");
    printer.printLine("Customer: %s", createLink(gateways, bank, "Maya", CUSTOMER_BALANCE));
    printer.printLine("Seller:   %s", createLink(gateways, bank, "Rosa's Fruit", 0));
    printer.printLine("The customer loads money, the seller taps Sell, and each scans the other.");
    printer.printLine("Without a camera, use \"Copy as text\" and paste it under Scan.");
  }

  /** A browser keeps one wallet for each origin, so each link has its own port. */
  private static URI createLink(GatewayClients gateways, SampleBank bank, String name, long balance)
      throws IOException {
    TlsTunnel tunnel =
        TlsTunnel.start(0, gateways.gateways().get(0).publicAddress(), gateways.publicTls());
    return WebWalletLinks.createEnrolmentLink(
        tunnel.getOrigin(), SampleEnrolments.registerWallet(bank.getBankApi(), name, balance));
  }
}
