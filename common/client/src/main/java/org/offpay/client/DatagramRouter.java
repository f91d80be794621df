package org.offpay.client;

import static org.offpay.client.DatagramExchange.MAX_UNANSWERED_COUNT;
import static org.offpay.client.DatagramExchange.PACKETS_PER_DATAGRAM;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.offpay.protocol.PacketHeader;

/**
 * Divides a phone's packets among datagrams and up to four gateways, by payment id. The copies on
 * different phones then meet in a gateway's verdict cache, and are not verified again.
 */
public final class DatagramRouter {
  /** Each destination costs the phone a name lookup and a partly filled datagram. */
  private static final int MAX_DESTINATION_COUNT = 4;

  private static final int PACKETS_PER_WINDOW = MAX_UNANSWERED_COUNT * PACKETS_PER_DATAGRAM;

  /** The first destination of one datagram, and the indexes of its packets. */
  public record Route(int gatewayIndex, int[] packetIndexes) {}

  private DatagramRouter() {}

  /** Returns at least one route. A lone datagram goes to {@code preferredIndex}. */
  public static List<Route> routePackets(
      List<byte[]> packets, int gatewayCount, int preferredIndex) {
    List<Route> routes = new ArrayList<>();
    if (packets.size() <= PACKETS_PER_DATAGRAM) {
      routes.add(new Route(preferredIndex, IntStream.range(0, packets.size()).toArray()));
      return routes;
    }
    int[] gateways =
        packets.stream()
            .mapToInt(packet -> selectGateway(packet, gatewayCount, preferredIndex))
            .toArray();
    // Each window is routed alone, so the first packets still leave first.
    for (int start = 0; start < gateways.length; start += PACKETS_PER_WINDOW) {
      routes.addAll(
          routeWindow(gateways, start, Math.min(gateways.length, start + PACKETS_PER_WINDOW)));
    }
    return routes;
  }

  private static List<Route> routeWindow(int[] gateways, int firstIndex, int endIndex) {
    // The first route has the section, so it must not favor the gateways with low indexes.
    int[] order =
        IntStream.range(firstIndex, endIndex)
            .boxed()
            .sorted(Comparator.comparingInt(index -> gateways[index] ^ gateways[firstIndex]))
            .mapToInt(Integer::intValue)
            .toArray();
    List<Route> routes = new ArrayList<>();
    for (int start = 0; start < order.length; ) {
      int gateway = gateways[order[start]];
      // A datagram takes another gateway's packets if the rest would not fit in the window.
      int minEnd = order.length - PACKETS_PER_DATAGRAM * (MAX_UNANSWERED_COUNT - routes.size() - 1);
      int maxEnd = Math.min(order.length, start + PACKETS_PER_DATAGRAM);
      int end = start + 1;
      while (end < maxEnd && (end < minEnd || gateways[order[end]] == gateway)) {
        end++;
      }
      routes.add(new Route(gateway, Arrays.copyOfRange(order, start, end)));
      start = end;
    }
    return routes;
  }

  /**
   * The payment id selects a quarter of the gateways, and the phone's preference one within it. All
   * get equal shares, whatever their number.
   */
  private static int selectGateway(byte[] packet, int gatewayCount, int preferredIndex) {
    int groupCount = Math.min(MAX_DESTINATION_COUNT, gatewayCount);
    int group =
        packet.length < PacketHeader.LENGTH
            ? 0
            : (packet[PacketHeader.PAYMENT_ID_OFFSET] & 0xff) % groupCount;
    return (group * gatewayCount + preferredIndex) / groupCount;
  }
}
