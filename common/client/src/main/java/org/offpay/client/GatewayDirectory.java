package org.offpay.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.offpay.api.wallet.GatewayList;

/**
 * The URLs that an app has configured, with the sites and gateway ids that the bank lists for them.
 * A list adds no URL, so a stolen gateway cannot redirect a phone. Immutable.
 */
public final class GatewayDirectory {
  private final List<URI> urls;
  private final GatewayList list;

  /** By index. A URL that the list lacks, or that spans sites, is a site of its own. */
  private final int[] sites;

  /** By index, the bits of the gateways behind a URL. */
  private final long[] masks;

  private final boolean hasSites;

  /** Creates a directory that knows no site. */
  public GatewayDirectory(List<URI> urls) {
    this(urls, new GatewayList(new ArrayList<>()));
  }

  public GatewayDirectory(List<URI> urls, GatewayList list) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("gateways must not be empty");
    }
    this.urls = new ArrayList<>(urls);
    this.list = list;
    sites = new int[urls.size()];
    masks = new long[urls.size()];
    List<String> entryUrls =
        list.gateways().stream()
            .map(entry -> normalizeUrl(entry.url()))
            .collect(Collectors.toList());
    List<String> siteNames = new ArrayList<>();
    for (int index = 0; index < sites.length; index++) {
      String url = normalizeUrl(urls.get(index).toString());
      String site = url;
      for (int position = 0; position < entryUrls.size(); position++) {
        GatewayList.Entry entry = list.gateways().get(position);
        if (entryUrls.get(position).equals(url)) {
          site = masks[index] == 0 || site.equals(entry.site()) ? entry.site() : url;
          masks[index] |= GatewayList.computeMask(entry.id());
        }
      }
      siteNames.add(site);
      sites[index] = siteNames.indexOf(site);
    }
    hasSites = Arrays.stream(masks).anyMatch(mask -> mask != 0);
  }

  public List<URI> getUrls() {
    return urls;
  }

  GatewayList getList() {
    return list;
  }

  /** Returns whether the bank's list has any of the URLs. */
  boolean hasSites() {
    return hasSites;
  }

  int getSite(int index) {
    return sites[index];
  }

  /** Returns whether {@code avoidedMask} covers every gateway behind the URL at {@code index}. */
  boolean isCovered(int index, long avoidedMask) {
    return masks[index] != 0 && (masks[index] & ~avoidedMask) == 0;
  }

  /** Returns this directory if {@code newList} has the same gateways, whatever their states. */
  GatewayDirectory withList(GatewayList newList) {
    List<GatewayList.Entry> entries =
        newList.gateways().stream()
            .map(entry -> new GatewayList.Entry(entry.id(), entry.url(), entry.site(), false))
            .collect(Collectors.toList());
    return entries.equals(list.gateways())
        ? this
        : new GatewayDirectory(urls, new GatewayList(entries));
  }

  private static String normalizeUrl(String url) {
    return (url.toLowerCase(Locale.ROOT) + "/").replace(":443/", "/").replaceAll("/+$", "");
  }
}
