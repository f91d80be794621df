package org.offpay.admin.provision;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.config.Topology.Gateway;

/**
 * The URLs of the load balancers in front of gateways, each null for none. Certificates name their
 * hosts, and phones are given the public one.
 */
public record BalancerUrls(@Nullable URI publicUrl, @Nullable URI bankUrl) {
  public static final BalancerUrls NONE = new BalancerUrls(null, null);

  /** Parses {@code [https://]host[:port][/path]}. */
  public static URI parseUrl(String text) {
    String stripped = text.strip().replaceAll("/+$", "");
    String message = "URL '" + text + "' must be https://HOST[:PORT][/PATH]";
    URI url;
    try {
      url = new URI(stripped.contains("://") ? stripped : "https://" + stripped);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(message, e);
    }
    if (!"https".equalsIgnoreCase(url.getScheme())
        || url.getHost() == null
        || url.getPort() == 0
        || url.getPort() > 65_535
        || url.getUserInfo() != null
        || url.getQuery() != null
        || url.getFragment() != null) {
      throw new IllegalArgumentException(message);
    }
    return URI.create(
        "https://" + url.getRawAuthority().toLowerCase(Locale.ROOT) + url.getRawPath());
  }

  /**
   * Returns the URLs that the gateways in the zone of {@code added} share, or else all gateways.
   */
  public static BalancerUrls findShared(List<Gateway> gateways, Gateway added) {
    return new BalancerUrls(
        findSharedUrl(gateways, added, Gateway::servesPublicApi, Gateway::publicUrl),
        findSharedUrl(gateways, added, Gateway::servesBankApi, Gateway::bankUrl));
  }

  /** Returns the hosts of those URLs whose APIs {@code gateway} serves. */
  static List<String> listHosts(Gateway gateway) {
    return Stream.concat(
            Stream.ofNullable(gateway.publicUrl()).filter(unused -> gateway.servesPublicApi()),
            Stream.ofNullable(gateway.bankUrl()).filter(unused -> gateway.servesBankApi()))
        .map(url -> url.getHost().replaceAll("^\\[|]$", ""))
        .toList();
  }

  public Gateway applyTo(Gateway gateway) {
    return gateway.withUrls(publicUrl, bankUrl);
  }

  private static @Nullable URI findSharedUrl(
      List<Gateway> gateways,
      Gateway added,
      Predicate<Gateway> servesApi,
      Function<Gateway, @Nullable URI> getUrl) {
    List<Gateway> serving = gateways.stream().filter(servesApi).toList();
    List<Gateway> inZone =
        serving.stream()
            .filter(gateway -> gateway.resolveZone().equals(added.resolveZone()))
            .toList();
    List<Gateway> models = inZone.isEmpty() ? serving : inZone;
    return models.stream().map(getUrl).distinct().count() == 1 ? getUrl.apply(models.get(0)) : null;
  }
}
