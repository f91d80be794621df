package org.offpay.gateway.web;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.http.RequestHandler;
import org.offpay.gateway.http.ServerRequest;
import org.offpay.gateway.http.ServerResponse;
import org.offpay.protocol.crypto.Sha256;

/** One file, compressed once, which a browser revalidates by its digest. */
public final class StaticFile implements RequestHandler {
  private static final Map<String, String> CONTENT_TYPES_BY_EXTENSION =
      Map.of(
          "css",
          "text/css",
          "html",
          "text/html",
          "js",
          "text/javascript",
          "json",
          "application/json",
          "png",
          "image/png",
          "svg",
          "image/svg+xml");

  private static final Pattern WEIGHTED_CODING =
      Pattern.compile("(?:x-)?(gzip|identity|\\*)(?:\\s*;\\s*q=([01](?:\\.\\d*)?))?");
  private static final ServerResponse PRECONDITION_FAILED =
      new ServerResponse(HttpURLConnection.HTTP_PRECON_FAILED, Map.of(), new byte[0]);

  private final String opaqueTag;
  private final ServerResponse plainResponse;
  private final ServerResponse compressedResponse;
  private final ServerResponse notModifiedResponse;

  /**
   * Prepares the responses.
   *
   * @param fileName its extension selects the content type
   * @param securityPolicy the value of the Content-Security-Policy header
   */
  public StaticFile(String fileName, byte[] content, String securityPolicy) throws IOException {
    opaqueTag = "\"" + formatDigest(content) + "\"";
    String extension = fileName.substring(fileName.lastIndexOf('.') + 1);
    Map<String, String> headers =
        Map.ofEntries(
            Map.entry(
                ServerResponse.CONTENT_TYPE,
                CONTENT_TYPES_BY_EXTENSION.getOrDefault(extension, "text/plain")),
            Map.entry("Cache-Control", "no-cache"),
            Map.entry("ETag", "W/" + opaqueTag),
            Map.entry("Vary", "accept-encoding"),
            Map.entry("Content-Security-Policy", securityPolicy),
            Map.entry("Cross-Origin-Opener-Policy", "same-origin"),
            Map.entry("Referrer-Policy", "no-referrer"),
            // The web wallet registers a worker for its own address without the final slash.
            Map.entry("Service-Worker-Allowed", "/"),
            Map.entry("X-Content-Type-Options", "nosniff"));
    plainResponse = new ServerResponse(HttpURLConnection.HTTP_OK, headers, content);
    compressedResponse =
        new ServerResponse(HttpURLConnection.HTTP_OK, headers, compressContent(content))
            .withHeader("Content-Encoding", "gzip");
    notModifiedResponse =
        new ServerResponse(HttpURLConnection.HTTP_NOT_MODIFIED, headers, new byte[0]);
  }

  /** Returns the digest in the form of Content-Security-Policy and Subresource Integrity. */
  public static String formatDigest(byte[] content) {
    return "sha256-" + Base64.getEncoder().encodeToString(Sha256.computeDigest(content));
  }

  @Override
  public void handleRequest(ServerRequest request) {
    // If-Match compares strongly, so no weak entity tag satisfies it.
    String requiredTags = request.getHeader(HttpHeaderNames.IF_MATCH);
    if (requiredTags != null && !requiredTags.equals("*")) {
      request.sendResponse(PRECONDITION_FAILED);
    } else if (isCached(request.getHeader(HttpHeaderNames.IF_NONE_MATCH))) {
      request.sendResponse(notModifiedResponse);
    } else if (isGzipAccepted(request.getHeader(HttpHeaderNames.ACCEPT_ENCODING))) {
      request.sendResponse(compressedResponse);
    } else {
      request.sendResponse(plainResponse);
    }
  }

  private boolean isCached(@Nullable String cachedTags) {
    return cachedTags != null && (cachedTags.equals("*") || cachedTags.contains(opaqueTag));
  }

  /** RFC 9110, section 12.5.3: the weight of a named coding overrides that of {@code *}. */
  private static boolean isGzipAccepted(@Nullable String acceptedCodings) {
    Map<String, Double> weights = new HashMap<>();
    for (String element : Objects.toString(acceptedCodings, "").split(",", -1)) {
      Matcher coding = WEIGHTED_CODING.matcher(element.strip().toLowerCase(Locale.ROOT));
      if (coding.matches()) {
        weights.put(coding.group(1), Double.valueOf(Objects.toString(coding.group(2), "1")));
      }
    }
    double gzipWeight = weights.getOrDefault("gzip", weights.getOrDefault("*", 0.0));
    return gzipWeight > 0 && gzipWeight >= weights.getOrDefault("identity", 0.0);
  }

  private static byte[] compressContent(byte[] content) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream stream = new GZIPOutputStream(compressed)) {
      stream.write(content);
    }
    return compressed.toByteArray();
  }
}
