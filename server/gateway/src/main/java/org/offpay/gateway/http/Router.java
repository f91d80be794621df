package org.offpay.gateway.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.Validation;

/** Finds the route of a request. Immutable. */
final class Router {
  /** A route with the decoded values of its template's parameters. */
  record Match(Route route, Map<String, String> pathParameters) {}

  private record Template(Route route, String[] segments) {
    boolean matchesPath(String[] pathSegments) {
      if (pathSegments.length != segments.length) {
        return false;
      }
      for (int index = 0; index < segments.length; index++) {
        if (!isParameter(index) && !segments[index].equals(pathSegments[index])) {
          return false;
        }
      }
      return true;
    }

    Match bindParameters(String[] pathSegments) {
      Map<String, String> parameters = new HashMap<>();
      for (int index = 0; index < segments.length; index++) {
        if (isParameter(index)) {
          parameters.put(
              segments[index].substring(1, segments[index].length() - 1),
              new QueryStringDecoder(pathSegments[index]).path());
        }
      }
      return new Match(route, parameters);
    }

    private boolean isParameter(int index) {
      return segments[index].startsWith("{");
    }
  }

  private final List<Template> templates = new ArrayList<>();

  /** The routes without parameters, by method and path. */
  private final Map<List<String>, Match> literalMatches = new HashMap<>();

  Router(List<Route> routes) {
    for (Route route : routes) {
      templates.add(new Template(route, splitPath(route.path())));
      if (!route.path().contains("{")) {
        literalMatches.put(List.of(route.method(), route.path()), new Match(route, Map.of()));
      }
    }
  }

  /** Throws an {@link ApiException} if no route serves {@code method} on {@code target}. */
  Match findRoute(String method, String target) {
    try {
      String path = parsePath(target);
      Match match = literalMatches.get(List.of(method, path));
      return match != null ? match : matchTemplates(method, path);
    } catch (IllegalArgumentException e) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "the request target '" + Validation.abbreviate(target) + "' is not a valid URI");
    }
  }

  private Match matchTemplates(String method, String path) {
    String[] segments = splitPath(path);
    ErrorCode error = ErrorCode.NOT_FOUND;
    for (Template template : templates) {
      if (template.matchesPath(segments)) {
        if (template.route().method().equals(method)) {
          return template.bindParameters(segments);
        }
        error = ErrorCode.METHOD_NOT_ALLOWED;
      }
    }
    throw new ApiException(
        error,
        "this listener does not serve %s %s; see %s"
            .formatted(
                Validation.abbreviate(method),
                Validation.abbreviate(path),
                PublicEndpoints.OPENAPI_PATH));
  }

  /** A proxy may send an absolute URI as the target (RFC 9112, section 3.2.2). */
  private static String parsePath(String target) {
    return target.startsWith("/")
        ? new QueryStringDecoder(target).rawPath()
        : Objects.toString(URI.create(target).getRawPath(), "");
  }

  /** Ignores trailing slashes. */
  private static String[] splitPath(String path) {
    return path.split("/", 0);
  }
}
