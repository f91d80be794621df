package org.offpay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.client.DatagramRouter.Route;
import org.offpay.protocol.PacketHeader;

class DatagramRouterTest {
  private final Random random = new Random(1);

  @Test
  void routePackets_anyCount_routesEachPacketOnceWithoutAnotherWindow() {
    for (int packetCount = 1; packetCount <= DatagramExchange.MAX_PACKET_COUNT; packetCount++) {
      int gatewayCount = 1 + random.nextInt(30);

      List<Route> routes =
          DatagramRouter.routePackets(
              createPackets(packetCount), gatewayCount, random.nextInt(gatewayCount));

      assertThat(
              routes.stream()
                  .flatMapToInt(route -> Arrays.stream(route.packetIndexes()))
                  .sorted()
                  .toArray())
          .isEqualTo(IntStream.range(0, packetCount).toArray());
      assertThat(routes)
          .hasSizeLessThanOrEqualTo((packetCount + 29) / 30 * 10)
          .allSatisfy(route -> assertThat(route.packetIndexes()).hasSizeBetween(1, 3));
      assertThat(routes.stream().map(Route::gatewayIndex).distinct()).hasSizeLessThanOrEqualTo(4);
    }
  }

  @Test
  void routePackets_copiesOnDifferentPhones_reachOneOfFourGateways() {
    List<byte[]> packets = createPackets(100);
    Map<Integer, Integer> gatewaysByPacket = new HashMap<>();
    for (int phone = 0; phone < 200; phone++) {
      int[] carried = random.ints(15, 0, packets.size()).toArray();
      for (Route route :
          DatagramRouter.routePackets(
              Arrays.stream(carried).mapToObj(packets::get).toList(), 4, phone % 4)) {
        for (int index : route.packetIndexes()) {
          gatewaysByPacket.putIfAbsent(carried[index], route.gatewayIndex());
          assertThat(gatewaysByPacket).containsEntry(carried[index], route.gatewayIndex());
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 7, 30})
  void routePackets_anyGatewayCount_spreadsPacketsAndSectionsEvenly(int gatewayCount) {
    int[] packetCounts = new int[gatewayCount];
    int[] sectionCounts = new int[gatewayCount];
    for (int phone = 0; phone < 1_000 * gatewayCount; phone++) {
      List<Route> routes =
          DatagramRouter.routePackets(createPackets(15), gatewayCount, phone % gatewayCount);
      sectionCounts[routes.get(0).gatewayIndex()]++;
      routes.forEach(route -> packetCounts[route.gatewayIndex()] += route.packetIndexes().length);
    }

    for (int gateway = 0; gateway < gatewayCount; gateway++) {
      assertThat(packetCounts[gateway]).isCloseTo(15_000, withinPercentage(5));
      assertThat(sectionCounts[gateway]).isCloseTo(1_000, withinPercentage(15));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void routePackets_loneDatagram_goesToThePreferredGateway(int packetCount) {
    assertThat(DatagramRouter.routePackets(createPackets(packetCount), 30, 17))
        .extracting(Route::gatewayIndex)
        .containsExactly(17);
  }

  @Test
  void routePackets_packetsShorterThanAHeader_areRouted() {
    assertThat(DatagramRouter.routePackets(Arrays.asList(new byte[4][0]), 4, 0)).hasSize(2);
  }

  private List<byte[]> createPackets(int count) {
    List<byte[]> packets =
        Stream.generate(() -> new byte[PacketHeader.LENGTH]).limit(count).toList();
    packets.forEach(random::nextBytes);
    return packets;
  }
}
