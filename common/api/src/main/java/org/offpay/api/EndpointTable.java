package org.offpay.api;

import java.util.ArrayList;
import java.util.List;

/** Collects the endpoints of one listener as they are declared. */
final class EndpointTable {
  private final List<Endpoint<?, ?>> endpoints = new ArrayList<>();

  /** Declares a GET endpoint. */
  <R> Endpoint<Void, R> addRead(
      String operationId,
      Access access,
      String path,
      Class<R> responseType,
      String summary,
      Parameter<?>... parameters) {
    return addWrite(
        operationId, access, "GET " + path, Void.class, responseType, summary, parameters);
  }

  /** Declares an endpoint whose {@code route} is a method, a space and a path. */
  <Q, R> Endpoint<Q, R> addWrite(
      String operationId,
      Access access,
      String route,
      Class<Q> requestType,
      Class<R> responseType,
      String summary,
      Parameter<?>... parameters) {
    String[] methodAndPath = route.split(" ", 2);
    List<Parameter<?>> declared = new ArrayList<>(List.of(parameters));
    if (access.isBankListener() && !methodAndPath[0].equals("GET")) {
      declared.add(Parameter.REASON);
    }
    Endpoint<Q, R> endpoint =
        new Endpoint<>(
            operationId,
            access,
            methodAndPath[0],
            methodAndPath[1],
            requestType,
            responseType,
            summary,
            List.copyOf(declared));
    endpoints.add(endpoint);
    return endpoint;
  }

  List<Endpoint<?, ?>> listEndpoints() {
    return List.copyOf(endpoints);
  }
}
