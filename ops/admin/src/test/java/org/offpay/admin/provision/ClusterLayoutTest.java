package org.offpay.admin.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.Topology.Node;

class ClusterLayoutTest {
  @ParameterizedTest
  @CsvSource({
    "db1, db1:7400, db1",
    "' DB1.Example:9000 @ East ', db1.example:9000, east",
    "10.0.0.1@a, 10.0.0.1:7400, a",
    "[fd00::1], [fd00::1]:7400, fd00::1",
    "[fd00::1]:81@b, [fd00::1]:81, b"
  })
  void parseNode_validSpec_returnsAddressAndZone(String spec, String address, String zone) {
    Node node = ClusterLayout.parseNode(0, spec);

    assertThat(node.address()).hasToString(address);
    assertThat(node.zone()).isEqualTo(zone);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "a@", "@a", "a@b@c", "a:b", "a:0", "a:65535", "https://a", "a b", "bank_1"})
  void parseNode_invalidSpec_isRefused(String spec) {
    assertThatThrownBy(() -> ClusterLayout.parseNode(0, spec))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "a, '', gateway",
    "a:1 a:11, '', gateway gateway",
    "a b c, '', public_gateway public_gateway bank_gateway",
    "a b, c d, public_gateway public_gateway bank_gateway bank_gateway",
    "a b, A:8443, gateway public_gateway"
  })
  void createTopology_gateways_haveExpectedRoles(
      String gateways, String bankGateways, String expectedRoles) {
    List<String> bankSpecs = bankGateways.isEmpty() ? List.of() : List.of(bankGateways.split(" "));
    ClusterLayout layout =
        new ClusterLayout(List.of("db"), List.of(gateways.split(" ")), bankSpecs, 1, 3);

    assertThat(layout.createTopology(1).gateways())
        .map(gateway -> gateway.toIdentity().role().toString())
        .containsExactly(expectedRoles.split(" "));
  }

  @Test
  void createTopology_portOverlapsAMonitoringPort_namesTheAddress() {
    ClusterLayout layout = new ClusterLayout(List.of("a"), List.of("a:7401"), 1, 3);

    assertThatThrownBy(() -> layout.createTopology(1)).hasMessageContaining("a:7401");
  }
}
