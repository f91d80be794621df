package org.offpay.api.wallet;

import java.net.URI;

/** The addresses of the web wallet on a gateway's public listener. */
public final class WebWalletLinks {
  public static final String PATH = "/wallet/";

  private WebWalletLinks() {}

  /** Puts {@code code} in the fragment, which a browser sends to no server. */
  public static URI createEnrolmentLink(URI gatewayUrl, String code) {
    return gatewayUrl.resolve(
        gatewayUrl.getRawPath().replaceAll("/+$", "") + PATH + "#code=" + code);
  }
}
