package org.offpay.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Verdict;

class VerdictOrderTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void addVerdicts_receiptAndRetiredInAnyOrder_deliversReceipt(boolean isReceiptFirst) {
    RelayFixture fixture = new RelayFixture(1);
    byte[] packet = fixture.createPacket();
    Relay relay = fixture.createRelay(List.of(packet));
    Verdict receipt = fixture.signReceipt(packet);
    Verdict retired = fixture.signer.signVerdict(receipt.subject(), Outcome.RETIRED, 0);

    relay.addVerdicts(isReceiptFirst ? List.of(receipt, retired) : List.of(retired, receipt));

    List<Verdict> delivered = new ArrayList<>();
    relay.deliverOwnVerdicts((keys, verdicts) -> delivered.addAll(verdicts));
    assertThat(delivered).containsExactly(receipt);
  }
}
