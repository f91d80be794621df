package org.offpay.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Validation;

/**
 * The path and query of a request, still percent-encoded. Decoding never drops or replaces a
 * character, because the altered value could name another wallet.
 */
record RequestTarget(String originForm) {
  private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^(?i:https?)://[^/?]+");

  /** Also accepts the absolute form, which a proxy may send (RFC 9112, section 3.2.2). */
  static RequestTarget parse(String target) {
    for (int index = 0; index < target.length(); index++) {
      char character = target.charAt(index);
      if (character <= ' ' || character > '~' || character == '#') {
        throw createError(target, "the character at index " + index + " is not percent-encoded");
      }
    }
    if (target.startsWith("/")) {
      return new RequestTarget(target);
    }
    String remainder = SCHEME_AND_AUTHORITY.matcher(target).replaceFirst("");
    boolean hasEmptyPath = remainder.isEmpty() || remainder.startsWith("?");
    return new RequestTarget(hasEmptyPath ? "/" + remainder : remainder);
  }

  String getRawPath() {
    int queryIndex = originForm.indexOf('?');
    return queryIndex < 0 ? originForm : originForm.substring(0, queryIndex);
  }

  String decodePathSegment(String segment) {
    return decodeComponent(segment.replace("+", "%2B"));
  }

  /** Only {@code &} separates parameters. */
  Map<String, List<String>> parseQuery() {
    Map<String, List<String>> valuesByName = new LinkedHashMap<>();
    int queryIndex = originForm.indexOf('?');
    String query = queryIndex < 0 ? "" : originForm.substring(queryIndex + 1);
    for (String parameter : query.split("&", -1)) {
      if (!parameter.isEmpty()) {
        String[] parts = parameter.split("=", 2);
        valuesByName
            .computeIfAbsent(decodeComponent(parts[0]), name -> new ArrayList<>())
            .add(parts.length == 2 ? decodeComponent(parts[1]) : "");
      }
    }
    return valuesByName;
  }

  private String decodeComponent(String component) {
    try {
      String octets = QueryStringDecoder.decodeComponent(component, ISO_8859_1);
      return component.contains("%")
          ? UTF_8.newDecoder().decode(ISO_8859_1.encode(octets)).toString()
          : octets;
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw createError(originForm, "its percent-encoding is malformed or not UTF-8");
    }
  }

  private static ApiException createError(String target, String cause) {
    return new ApiException(
        ErrorCode.INVALID_REQUEST,
        "the request target '" + Validation.abbreviate(target) + "' is not a valid URI: " + cause);
  }
}
