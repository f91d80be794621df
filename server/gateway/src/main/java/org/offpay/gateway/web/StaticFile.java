package org.offpay.gateway.web;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;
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

  private final String entityTag;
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
    entityTag = "W/\"" + formatDigest(content) + "\"";
    String extension = fileName.substring(fileName.lastIndexOf('.') + 1);
    Map<String, String> headers =
        Map.ofEntries(
            Map.entry(
                ServerResponse.CONTENT_TYPE,
                CONTENT_TYPES_BY_EXTENSION.getOrDefault(extension, "text/plain")),
            Map.entry("Cache-Control", "no-cache"),
            Map.entry("ETag", entityTag),
            Map.entry("Vary", "accept-encoding"),
            Map.entry("Content-Security-Policy", securityPolicy),
            Map.entry("Cross-Origin-Opener-Policy", "same-origin"),
            Map.entry("Referrer-Policy", "no-referrer"),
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
    if (entityTag.equals(request.getHeader(HttpHeaderNames.IF_NONE_MATCH))) {
      request.sendResponse(notModifiedResponse);
    } else if (Objects.toString(request.getHeader(HttpHeaderNames.ACCEPT_ENCODING), "")
        .contains("gzip")) {
      request.sendResponse(compressedResponse);
    } else {
      request.sendResponse(plainResponse);
    }
  }

  private static byte[] compressContent(byte[] content) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream stream = new GZIPOutputStream(compressed)) {
      stream.write(content);
    }
    return compressed.toByteArray();
  }
}
