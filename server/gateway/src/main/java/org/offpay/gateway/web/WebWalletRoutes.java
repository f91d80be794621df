package org.offpay.gateway.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.offpay.api.wallet.WebWalletLinks.PATH;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.offpay.api.ApiJson;
import org.offpay.gateway.http.RequestHandler;
import org.offpay.gateway.http.Route;
import org.offpay.gateway.http.ServerResponse;

/** Serves the web wallet on the public listener. */
public final class WebWalletRoutes {
  /** A reverse proxy may serve the gateway under a path. */
  private static final String RELATIVE_PATH = PATH.substring(1);

  private static final String PAGE = "index.html";
  private static final String SERVICE_WORKER = "service-worker.js";
  private static final Pattern IMPORT_MAP =
      Pattern.compile("<script type=\"importmap\">(.*?)</script>", Pattern.DOTALL);

  /** Any script on this origin can sign with the wallet's key. The import map is inline. */
  private static final String SECURITY_POLICY =
      "default-src 'none'; script-src 'self' '@IMPORT_MAP@'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'@GATEWAYS@; manifest-src 'self'; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'; require-trusted-types-for 'script';"
          + " trusted-types lit-html service-worker";

  /** What the service worker downloads for offline use. */
  record Release(String digest, SortedMap<String, String> digestsByPath) {}

  private WebWalletRoutes() {}

  /** {@code gatewayUrls} are those to which the wallet may fail over. */
  public static List<Route> createRoutes(List<URI> gatewayUrls) throws IOException {
    Map<String, RequestHandler> handlersByPath = new HashMap<>(loadFiles(gatewayUrls));
    for (String shortPath : List.of("/", PATH.substring(0, PATH.length() - 1))) {
      handlersByPath.put(
          shortPath, request -> request.sendResponse(ServerResponse.ofRedirect(RELATIVE_PATH)));
    }
    List<Route> routes = new ArrayList<>();
    handlersByPath.forEach(
        (path, handler) -> routes.add(new Route("GET", path, /* maxBodyBytes= */ 0, handler)));
    return routes;
  }

  private static Map<String, StaticFile> loadFiles(List<URI> gatewayUrls) throws IOException {
    Map<String, byte[]> contents = ResourceTree.readFiles("/web-wallet");
    String worker = new String(Objects.requireNonNull(contents.remove(SERVICE_WORKER)), UTF_8);
    contents.put(
        SERVICE_WORKER, worker.replace("@RELEASE@", describeRelease(contents)).getBytes(UTF_8));

    String policy =
        createSecurityPolicy(Objects.requireNonNull(contents.get(PAGE)))
            .replace("@GATEWAYS@", formatSources(gatewayUrls));
    Map<String, StaticFile> filesByPath = new HashMap<>();
    for (Map.Entry<String, byte[]> file : contents.entrySet()) {
      filesByPath.put(
          PATH + getRelativePath(file.getKey()),
          new StaticFile(file.getKey(), file.getValue(), policy));
    }
    return filesByPath;
  }

  private static String describeRelease(Map<String, byte[]> contents) {
    SortedMap<String, String> digests = new TreeMap<>();
    contents.forEach(
        (name, content) -> digests.put(getRelativePath(name), StaticFile.formatDigest(content)));
    Release release = new Release(StaticFile.formatDigest(ApiJson.write(digests)), digests);
    return new String(ApiJson.write(release), UTF_8);
  }

  private static String createSecurityPolicy(byte[] page) throws IOException {
    Matcher importMap = IMPORT_MAP.matcher(new String(page, UTF_8));
    if (!importMap.find()) {
      throw new IOException("the web wallet's " + PAGE + " has no import map");
    }
    return SECURITY_POLICY.replace(
        "@IMPORT_MAP@", StaticFile.formatDigest(importMap.group(1).getBytes(UTF_8)));
  }

  /** A policy cannot name an IPv6 address. */
  private static String formatSources(List<URI> urls) {
    return urls.stream()
        .filter(url -> !url.getHost().contains(":"))
        .map(url -> " https://" + url.getRawAuthority())
        .distinct()
        .collect(Collectors.joining());
  }

  private static String getRelativePath(String fileName) {
    return fileName.equals(PAGE) ? "" : fileName;
  }
}
