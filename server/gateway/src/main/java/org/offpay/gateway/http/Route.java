package org.offpay.gateway.http;

/**
 * What a listener serves for one method and path.
 *
 * @param path a template such as {@code /v1/wallets/{wallet}/balance}
 */
public record Route(String method, String path, int maxBodyBytes, RequestHandler handler) {
  @Override
  public String toString() {
    return method + " " + path;
  }
}
