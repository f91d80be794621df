package org.offpay.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EnrolmentLinkTest {
  private static final String CODE = "A".repeat(52);

  @ParameterizedTest
  @CsvSource({
    "https://pay.example/wallet/#code=%s, https://pay.example",
    "Open HTTPS://Pay.Example:8443/wallet/#code=%s. Thanks, https://pay.example:8443",
    "https://[::1]:7/wallet/#code=%s, https://[::1]:7",
    "http://localhost:7/wallet/#code=%s, http://localhost:7"
  })
  void findLink_completeLink_returnsGatewayAndCode(String format, URI expectedGateway) {
    assertThat(EnrolmentLink.findLink(format.replace("%s", CODE)))
        .contains(new EnrolmentLink(expectedGateway, CODE));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "http://pay.example/wallet/#code=%s",
        "http://localhost.example/wallet/#code=%s",
        "https://pay.example@other.example/wallet/#code=%s",
        "https://pay.example:port/wallet/#code=%s",
        "https://pay.example/wallet/#code=AAAA"
      })
  void findLink_unencryptedDisguisedOrCut_isEmpty(String format) {
    assertThat(EnrolmentLink.findLink(format.replace("%s", CODE))).isEmpty();
  }
}
