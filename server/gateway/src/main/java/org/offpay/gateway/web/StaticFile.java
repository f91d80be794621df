package org.offpay.gateway.web;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.MimeMapping;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Base64;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;
import org.offpay.protocol.crypto.Sha256;

/** One file, compressed once, which a browser revalidates by its digest. */
public final class StaticFile {
  private final String contentType;
  private final String securityPolicy;
  private final String entityTag;
  private final byte[] content;
  private final byte[] compressedContent;

  /**
   * Prepares the responses.
   *
   * @param fileName its extension selects the content type
   * @param securityPolicy the value of the Content-Security-Policy header
   */
  public StaticFile(String fileName, byte[] content, String securityPolicy) throws IOException {
    this.content = content;
    this.securityPolicy = securityPolicy;
    contentType =
        Objects.requireNonNullElse(MimeMapping.mimeTypeForFilename(fileName), "text/plain");
    entityTag = "W/\"" + formatDigest(content) + "\"";
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream stream = new GZIPOutputStream(compressed)) {
      stream.write(content);
    }
    compressedContent = compressed.toByteArray();
  }

  /** Returns the digest in the form of Content-Security-Policy and Subresource Integrity. */
  public static String formatDigest(byte[] content) {
    return "sha256-" + Base64.getEncoder().encodeToString(Sha256.computeDigest(content));
  }

  public void writeResponse(HttpServerRequest request) {
    HttpServerResponse response =
        request
            .response()
            .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
            .putHeader(HttpHeaders.CACHE_CONTROL, "no-cache")
            .putHeader(HttpHeaders.ETAG, entityTag)
            .putHeader(HttpHeaders.VARY, HttpHeaders.ACCEPT_ENCODING)
            .putHeader("Content-Security-Policy", securityPolicy)
            .putHeader("Cross-Origin-Opener-Policy", "same-origin")
            .putHeader("Referrer-Policy", "no-referrer")
            .putHeader("X-Content-Type-Options", "nosniff");
    if (entityTag.equals(request.getHeader(HttpHeaders.IF_NONE_MATCH))) {
      response.setStatusCode(HttpURLConnection.HTTP_NOT_MODIFIED).end();
    } else if (Objects.toString(request.getHeader(HttpHeaders.ACCEPT_ENCODING), "")
        .contains("gzip")) {
      response
          .putHeader(HttpHeaders.CONTENT_ENCODING, "gzip")
          .end(Buffer.buffer(compressedContent));
    } else {
      response.end(Buffer.buffer(content));
    }
  }
}
