import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.offpay.protocol.crypto.PortableCryptoProvider;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.protocol.peer.RelayBundle;
import org.offpay.relay.Relay;
import org.offpay.relay.RelayOptions;
import org.offpay.relay.store.FileRelayStore;

/** Gives a depot well-formed packets with the relay library. Arguments: store file, key set, packet count. */
public class FillDepot {
  public static void main(String[] arguments) throws Exception {
    BankKeys keys = BankKeys.decode(PortableCryptoProvider.INSTANCE, HexFormat.of().parseHex(arguments[1]));
    Random random = new Random(1);
    try (FileRelayStore store = new FileRelayStore(Path.of(arguments[0]))) {
      Relay relay = new Relay(store, keys, RelayOptions.createDefault().asDepot());
      while (relay.getPacketCount() < Integer.parseInt(arguments[2])) {
        List<byte[]> packets = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
          byte[] packet = new byte[323];
          random.nextBytes(packet);
          packets.add(ByteBuffer.wrap(packet).put((byte) 1).putShort((short) 1).putInt(35, 30_000).array());
        }
        relay.addBundle("gate", new RelayBundle(packets, List.of(), List.of(), List.of()));
      }
    }
  }
}
