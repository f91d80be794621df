package org.offpay.sdk;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.offpay.api.bank.EnrolmentCode;

/**
 * The link that a bank sends to a customer, which also opens the web wallet. The gateway's TLS
 * certificate authenticates the bank, so an app shows the host name before it enrols.
 */
public record EnrolmentLink(URI gateway, String code) {
  private static final Pattern LINK =
      Pattern.compile(
          "((?i:https://[^/#@\\s]+|http://(?:localhost|127\\.0\\.0\\.1)(?::\\d+)?))"
              + "/wallet/?#code=([\\w-]+)");

  /** Finds a complete link in {@code text}, which may be a whole message. */
  public static Optional<EnrolmentLink> findLink(String text) {
    Matcher matcher = LINK.matcher(text);
    if (!matcher.find() || !EnrolmentCode.findWallet(matcher.group(2)).isPresent()) {
      return Optional.empty();
    }
    try {
      URI gateway = new URI(matcher.group(1).toLowerCase(Locale.ROOT)).parseServerAuthority();
      return Optional.of(new EnrolmentLink(gateway, matcher.group(2)));
    } catch (URISyntaxException e) {
      return Optional.empty();
    }
  }
}
