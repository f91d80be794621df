package org.offpay.client;

import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.offpay.api.wallet.GatewayList;

/** Gateways whose ids are their indexes, and whose sites are the characters of a string. */
final class TestGateways {
  private TestGateways() {}

  static List<URI> listUrls(int gatewayCount) {
    return IntStream.range(0, gatewayCount)
        .mapToObj(index -> URI.create("https://gateway-" + index + ".test"))
        .toList();
  }

  static GatewayList createList(String sites, Integer... avoidedIds) {
    List<URI> urls = listUrls(sites.length());
    return new GatewayList(
        IntStream.range(0, sites.length())
            .mapToObj(
                id ->
                    new GatewayList.Entry(
                        id,
                        urls.get(id).toString(),
                        sites.substring(id, id + 1),
                        List.of(avoidedIds).contains(id)))
            .toList());
  }

  /** Returns a selector that knows {@code sites}, and prefers gateway 0. */
  static GatewaySelector createSelector(String sites, Random random) {
    return new GatewaySelector(
        new GatewayDirectory(listUrls(sites.length()), createList(sites)), 0, random);
  }
}
