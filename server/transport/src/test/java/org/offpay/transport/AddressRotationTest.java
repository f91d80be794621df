package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.config.Address;

class AddressRotationTest {
  @Test
  void selectAddress_twoLinksFailTogether_movesToTheNextAddressAndStays() {
    Address name = new Address("node.test", 7000);
    AddressRotation rotation =
        new AddressRotation(
            host ->
                new InetAddress[] {
                  InetAddress.getAllByName("127.0.0.1")[0], InetAddress.getAllByName("127.0.0.2")[0]
                });

    for (String expectedHost : new String[] {"127.0.0.1", "127.0.0.2", "127.0.0.1"}) {
      InetSocketAddress selected = rotation.selectAddress(name);
      assertThat(selected)
          .isEqualTo(new Address(expectedHost, name.port()).resolve())
          .isEqualTo(rotation.selectAddress(name));
      rotation.recordFailure(name, selected);
      rotation.recordFailure(name, selected);
    }
  }
}
