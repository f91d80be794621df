package example;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiClient;
import org.offpay.client.ClientTls;
import org.offpay.protocol.BankId;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.crypto.SecretBytes;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.wallet.Acceptance;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.store.MemoryWalletStore;

/** Enrols two wallets with a running cluster, pays offline, and settles the payment. */
public final class FirstPayment {
  private FirstPayment() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 3) {
      throw new IllegalArgumentException("expected CLUSTER_DIRECTORY BUYER_CODE SELLER_CODE");
    }
    // An app is built with its bank's id and gateway URLs. Here they come from the cluster's files.
    Path cluster = Path.of(arguments[0]);
    JsonNode config = new ObjectMapper().readTree(cluster.resolve("cluster.json").toFile());
    byte[] rootKey = HexFormat.of().parseHex(config.get("root_public_key").asText());
    String address = config.at("/topology/gateways/0/public_address").asText();
    ClientTls tls =
        ClientTls.trustAuthorities(Files.readAllBytes(cluster.resolve("operator/tls-ca.pem")));

    try (ApiClient gateways = new ApiClient(List.of(URI.create("https://" + address)), tls)) {
      makePayment(gateways, BankId.fromRootKey(rootKey), arguments[1], arguments[2]);
    }
  }

  private static void makePayment(
      ApiClient gateways, BankId bankId, String buyerCode, String sellerCode) throws IOException {
    Device buyerPhone = createDevice();
    Device sellerPhone = createDevice();

    // README example: start
    // Online: enrol, and move 50.00 from the buyer's balance to escrow.
    Wallet buyer = OnlineWallet.enrol(buyerPhone, gateways, bankId, buyerCode);
    Wallet seller = OnlineWallet.enrol(sellerPhone, gateways, bankId, sellerCode);
    new OnlineWallet(buyer, gateways).loadAllowance(AllowanceRequest.of(50_00));

    // Offline: the phones exchange these messages by QR code or radio.
    PaymentRequest request = seller.requestPayment(12_50);
    PaymentReply reply = buyer.payRequest(request);
    Acceptance acceptance = seller.acceptPayment(reply);
    buyer.confirmPayment(acceptance.acknowledgement());

    // Online again: an upload by any phone settles the payment, exactly once.
    new OnlineWallet(seller, gateways).synchronize();
    // README example: end

    long balance = new OnlineWallet(seller, gateways).getBalance(Consistency.STRONG).balance();
    System.out.printf(
        "The payment is %s; the seller's balance is %s%n",
        seller.findPayment(acceptance.payment().computeId()).orElseThrow().state(),
        seller.getCurrency().formatAmount(balance));
  }

  /** An app uses a durable store, such as SqliteWalletStore, and a key in secure hardware. */
  private static Device createDevice() {
    return Device.of(
        new MemoryWalletStore(),
        PortableCryptoProvider.INSTANCE.importP256Key(SecretBytes.generate(new SecureRandom())));
  }
}
