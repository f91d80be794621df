import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.RelayBundle;

/** Prints a bundle of 1,000 altered copies of the first packet in the bundle of its argument. */
public class CreateJunkBundle {
  public static void main(String[] arguments) {
    byte[] packet =
        PeerText.parseMessage(arguments[0]).requireType(RelayBundle.class).packets().get(0);
    List<byte[]> copies =
        IntStream.range(0, 1_000)
            .mapToObj(index -> ByteBuffer.wrap(packet.clone()).putLong(Long.BYTES, index).array())
            .toList();
    System.out.println(
        PeerText.formatMessage(new RelayBundle(copies, List.of(), List.of(), List.of())));
  }
}
