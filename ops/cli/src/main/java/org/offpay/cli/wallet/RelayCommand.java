package org.offpay.cli.wallet;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.offpay.api.ApiJson;
import org.offpay.cluster.config.Address;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.RelayBundle;
import org.offpay.relay.Contact;
import org.offpay.relay.ContactSummary;
import org.offpay.relay.Relay;
import org.offpay.relay.link.Fragmenter;
import org.offpay.relay.link.SocketLink;
import org.offpay.relay.wire.ContactMessage;
import org.offpay.sdk.OffpayPhone;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "relay",
    description = "Pass sealed payments and verdicts between phones, without the bank.",
    subcommands = {
      RelayNearbyCommand.class,
      RelayCommand.Listen.class,
      RelayCommand.Connect.class,
      RelayCommand.Export.class,
      RelayCommand.Import.class,
      RelayCommand.Depot.class
    })
final class RelayCommand {
  private static final String DEFAULT_ADDRESS = "127.0.0.1:7390";
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(30);

  private RelayCommand() {}

  /** A command that receives packets and verdicts, and reports what changed. */
  abstract static class Transfer extends WalletSubcommand {
    record Result(ContactSummary transferred, List<PaymentOutput> decidedPayments) {
      static Result of(OffpayPhone.TransferResult result) {
        return new Result(result.transferred(), PaymentOutput.ofAll(result.decidedPayments()));
      }
    }

    static String describeTransfer(Wallet wallet, OffpayPhone.TransferResult result) {
      ContactSummary summary = result.transferred();
      return "Packets: %d received, %d sent. Verdicts: %d received, %d sent.%n%s"
          .formatted(
              summary.receivedPacketCount(),
              summary.sentPacketCount(),
              summary.receivedVerdictCount(),
              summary.sentVerdictCount(),
              new WalletText(wallet.getCurrency()).describePayments(result.decidedPayments()));
    }

    final void runTransfer(
        WalletDirectory directory, WalletDirectory.RelayWork<OffpayPhone.TransferResult> transfer)
        throws IOException {
      OffpayPhone.TransferResult result = directory.runWithRelay(transfer);
      ContactSummary summary = result.transferred();
      output.printResult(Result.of(result), describeTransfer(directory.openWallet(), result));
      reportShortfall(summary.withheldPacketCount(), "the peer's");
      reportShortfall(summary.refusedPacketCount(), "this wallet's");
    }

    private void reportShortfall(int packetCount, String owner) {
      if (packetCount > 0) {
        printNotice(
            "%d packets were not transferred, because %s relay is full. "
                    .formatted(packetCount, owner)
                + "Run 'sync' there to empty it, or 'relay depot on' to raise its limit.");
      }
    }

    final OffpayPhone.TransferResult runContact(OffpayPhone phone, Contact contact, Socket socket)
        throws IOException {
      try (SocketLink link = new SocketLink(socket, PEER_TIMEOUT)) {
        contact.exchangeFrames(link);
      } catch (IOException e) {
        ContactSummary kept = phone.finishContact(contact).transferred();
        throw new IOException(
            "the contact was cut after %d packets received and %d sent; repeat it for the rest"
                .formatted(kept.receivedPacketCount(), kept.sentPacketCount()),
            e);
      }
      if (contact.getSummary().sentPacketCount() > 0
          && phone.updateRelay().getPacketCount() > ContactMessage.MAX_ITEM_COUNT) {
        printNotice(
            "One contact offers at most %d packets; repeat it for the rest."
                .formatted(ContactMessage.MAX_ITEM_COUNT));
      }
      return phone.finishContact(contact);
    }

    static String getPeerId(Socket socket) {
      return socket.getInetAddress().getHostAddress();
    }
  }

  @Command(
      name = "listen",
      description = "Wait for one 'connect', and exchange in both directions.")
  static final class Listen extends Transfer {
    @Parameters(
        arity = "0..1",
        paramLabel = "HOST:PORT",
        description = "The local address (default: " + DEFAULT_ADDRESS + ").")
    private String address = DEFAULT_ADDRESS;

    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      try (Socket socket = acceptPeer()) {
        runTransfer(
            directory,
            phone ->
                runContact(
                    phone, phone.acceptContact(getPeerId(socket), Fragmenter.MAX_MTU), socket));
      }
    }

    private Socket acceptPeer() throws IOException {
      try (ServerSocket server = new ServerSocket()) {
        server.bind(Address.parse(address).resolve());
        printNotice("Listening on " + address);
        return server.accept();
      } catch (IOException e) {
        throw new IOException("cannot listen on " + address, e);
      }
    }
  }

  @Command(name = "connect", description = "Exchange in both directions with a listening phone.")
  static final class Connect extends Transfer {
    @Parameters(
        arity = "0..1",
        paramLabel = "HOST:PORT",
        description = "The peer's address (default: " + DEFAULT_ADDRESS + ").")
    private String address = DEFAULT_ADDRESS;

    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      try (Socket socket = new Socket()) {
        connectPeer(socket);
        runTransfer(
            directory,
            phone ->
                runContact(
                    phone, phone.initiateContact(getPeerId(socket), Fragmenter.MAX_MTU), socket));
      }
    }

    private void connectPeer(Socket socket) throws IOException {
      try {
        socket.connect(Address.parse(address).resolve(), Math.toIntExact(PEER_TIMEOUT.toMillis()));
      } catch (IOException e) {
        throw new IOException("cannot connect to " + address, e);
      }
    }
  }

  @Command(name = "export", description = "Print what this phone carries, for another's 'import'.")
  static final class Export extends WalletSubcommand {
    @Mixin private QrOption qr;

    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      Relay relay = directory.openWithRelaySnapshot().updateRelay();
      RelayBundle bundle = relay.createBundle();
      reportOmissions(relay.getPacketCount());
      reportOmissions(relay.listVerdicts().size());

      record Result(int packetCount, int verdictCount, String message) {}
      String message = PeerText.formatMessage(bundle);
      output.printResult(
          new Result(bundle.packets().size(), bundle.verdicts().size(), message),
          qr.renderBundle(bundle));
    }

    private void reportOmissions(int itemCount) {
      if (itemCount > RelayBundle.MAX_ITEM_COUNT) {
        printNotice(
            "Exporting "
                + RelayBundle.MAX_ITEM_COUNT
                + " of "
                + itemCount
                + " items; 'listen' and 'connect' have no such limit.");
      }
    }
  }

  @Command(name = "import", description = "Take the packets and verdicts of another's 'export'.")
  static final class Import extends Transfer {
    /** A pasted text has no sender address, so all imports share one quota. */
    private static final String PEER_ID = "import";

    @Mixin private MessageParameter input;

    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      RelayBundle bundle = input.readMessage(RelayBundle.class);
      runTransfer(directory, phone -> phone.importBundle(PEER_ID, bundle));
    }
  }

  @Command(
      name = "depot",
      description = "Collect every packet of every peer, and hand out only verdicts.")
  static final class Depot extends WalletSubcommand {
    enum Mode {
      ON,
      OFF
    }

    @Parameters(paramLabel = "on|off", description = "Turn it on only where all peers are trusted.")
    private Mode mode;

    @Override
    void runCommand(WalletDirectory directory) throws IOException {
      directory.setDepot(mode == Mode.ON);
      record Result(boolean depot) {}
      output.printResult(new Result(mode == Mode.ON), "Depot mode is " + ApiJson.formatEnum(mode));
    }
  }
}
