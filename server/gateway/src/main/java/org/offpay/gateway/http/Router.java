package org.offpay.gateway.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.PublicEndpoints;
import org.offpay.api.Validation;

/** Finds the route of a request. Immutable. */
final class Router {
  /** A route with the decoded values of its template's parameters. */
  record Match(Route route, Map<String, String> pathParameters) {}

  /** The path exists, but only for other methods. */
  static final class MethodNotAllowedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String allowedMethods;

    private MethodNotAllowedException(String detail, String allowedMethods) {
      super(detail);
      this.allowedMethods = allowedMethods;
    }

    ServerResponse toResponse() {
      Problem problem = Problem.of(ErrorCode.METHOD_NOT_ALLOWED, String.valueOf(getMessage()));
      return ServerResponse.ofProblem(problem).withHeader("Allow", allowedMethods);
    }
  }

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

    Match bindParameters(RequestTarget target, String[] pathSegments) {
      Map<String, String> parameters = new HashMap<>();
      for (int index = 0; index < segments.length; index++) {
        if (isParameter(index)) {
          parameters.put(
              segments[index].substring(1, segments[index].length() - 1),
              target.decodePathSegment(pathSegments[index]));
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

  /** A route for GET also serves HEAD. Throws if no route serves the request. */
  Match findRoute(String method, RequestTarget target) {
    String routeMethod = method.equals("HEAD") ? "GET" : method;
    Match match = literalMatches.get(List.of(routeMethod, target.getRawPath()));
    if (match == null) {
      match = literalMatches.get(List.of(routeMethod, CrossOrigin.ANY_PATH));
    }
    return match != null ? match : matchTemplates(routeMethod, target);
  }

  boolean allowsOtherOrigins() {
    return literalMatches.containsKey(List.of("OPTIONS", CrossOrigin.ANY_PATH));
  }

  private Match matchTemplates(String method, RequestTarget target) {
    String path = target.getRawPath();
    String[] segments = splitPath(path);
    Set<String> allowedMethods = new TreeSet<>();
    for (Template template : templates) {
      if (template.matchesPath(segments)) {
        String routeMethod = template.route().method();
        if (routeMethod.equals(method)) {
          return template.bindParameters(target, segments);
        }
        allowedMethods.add(routeMethod.equals("GET") ? "GET, HEAD" : routeMethod);
      }
    }
    String detail =
        "this listener does not serve %s %s; see %s"
            .formatted(
                Validation.abbreviate(method),
                Validation.abbreviate(path),
                PublicEndpoints.OPENAPI_PATH);
    if (allowedMethods.isEmpty()) {
      throw new ApiException(ErrorCode.NOT_FOUND, detail);
    }
    throw new MethodNotAllowedException(detail, String.join(", ", allowedMethods));
  }

  /** Ignores trailing slashes. */
  private static String[] splitPath(String path) {
    return path.split("/", 0);
  }
}
