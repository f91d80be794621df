package org.offpay.gateway.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.offpay.api.wallet.WebWalletLinks.PATH;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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

  /** The two files that depend on the gateways' URLs. */
  private record EntryFiles(String sources, StaticFile page, StaticFile worker) {}

  private final Supplier<List<URI>> gatewayUrls;
  private final Map<String, byte[]> otherContents;
  private final String pageTemplate;
  private final String workerTemplate;
  private final String policyTemplate;

  /** Guarded by this. */
  private @Nullable EntryFiles entryFiles;

  private WebWalletRoutes(Supplier<List<URI>> gatewayUrls) throws IOException {
    this.gatewayUrls = gatewayUrls;
    otherContents = ResourceTree.readFiles("/web-wallet");
    pageTemplate = new String(Objects.requireNonNull(otherContents.remove(PAGE)), UTF_8);
    workerTemplate =
        new String(Objects.requireNonNull(otherContents.remove(SERVICE_WORKER)), UTF_8);
    policyTemplate = createSecurityPolicy(pageTemplate);
  }

  /** {@code gatewayUrls} gives those to which the wallet may currently fail over. */
  public static List<Route> createRoutes(Supplier<List<URI>> gatewayUrls) throws IOException {
    Map<String, RequestHandler> handlersByPath = new WebWalletRoutes(gatewayUrls).createHandlers();
    for (String shortPath : List.of("/", PATH.substring(0, PATH.length() - 1))) {
      handlersByPath.put(
          shortPath, request -> request.sendResponse(ServerResponse.ofRedirect(RELATIVE_PATH)));
    }
    List<Route> routes = new ArrayList<>();
    handlersByPath.forEach(
        (path, handler) -> routes.add(new Route("GET", path, /* maxBodyBytes= */ 0, handler)));
    return routes;
  }

  private Map<String, RequestHandler> createHandlers() throws IOException {
    Map<String, RequestHandler> handlersByPath = new HashMap<>();
    for (Map.Entry<String, byte[]> file : otherContents.entrySet()) {
      handlersByPath.put(
          PATH + file.getKey(), new StaticFile(file.getKey(), file.getValue(), formatPolicy("")));
    }
    handlersByPath.put(PATH, request -> getEntryFiles().page().handleRequest(request));
    handlersByPath.put(
        PATH + SERVICE_WORKER, request -> getEntryFiles().worker().handleRequest(request));
    return handlersByPath;
  }

  private synchronized EntryFiles getEntryFiles() {
    String sources = formatSources(gatewayUrls.get());
    if (entryFiles == null || !entryFiles.sources().equals(sources)) {
      try {
        entryFiles = createEntryFiles(sources);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return entryFiles;
  }

  /**
   * The service worker stores the page with its policy. So the page's content also names {@code
   * sources}, which makes each change of them a new release.
   */
  private EntryFiles createEntryFiles(String sources) throws IOException {
    byte[] page = (pageTemplate + "<!-- Gateways:" + sources + " -->\n").getBytes(UTF_8);
    byte[] worker = workerTemplate.replace("@RELEASE@", describeRelease(page)).getBytes(UTF_8);
    return new EntryFiles(
        sources,
        new StaticFile(PAGE, page, formatPolicy(sources)),
        new StaticFile(SERVICE_WORKER, worker, formatPolicy("")));
  }

  private String describeRelease(byte[] page) {
    SortedMap<String, String> digests = new TreeMap<>(Map.of("", StaticFile.formatDigest(page)));
    otherContents.forEach((name, content) -> digests.put(name, StaticFile.formatDigest(content)));
    Release release = new Release(StaticFile.formatDigest(ApiJson.write(digests)), digests);
    return new String(ApiJson.write(release), UTF_8);
  }

  private String formatPolicy(String sources) {
    return policyTemplate.replace("@GATEWAYS@", sources);
  }

  private static String createSecurityPolicy(String page) throws IOException {
    Matcher importMap = IMPORT_MAP.matcher(page);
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
        .sorted()
        .collect(Collectors.joining());
  }
}
