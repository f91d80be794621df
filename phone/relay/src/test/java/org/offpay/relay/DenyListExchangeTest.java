package org.offpay.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.relay.RelayFixture.runContact;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.keys.KeyCertificate;
import org.offpay.protocol.keys.KeyPurpose;
import org.offpay.protocol.keys.RestoreEpoch;
import org.offpay.relay.link.Reassembler;
import org.offpay.relay.routing.Routing;
import org.offpay.relay.store.FileRelayStore;

class DenyListExchangeTest {
  private final RelayFixture fixture = new RelayFixture(1);
  private final Relay sender = fixture.createRelay(Routing.EPIDEMIC);
  private final Relay receiver = fixture.createRelay(Routing.EPIDEMIC);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void contact_eitherSideHasNewerList_bothEndWithIt(boolean senderInitiates) throws IOException {
    receiver.addDenyList(signList(1, 2));
    sender.addDenyList(signList(1, 1));
    sender.addDenyList(signList(2, 0));
    fixture.advanceClock(Duration.ofMinutes(1));

    runContact(senderInitiates ? sender : receiver, senderInitiates ? receiver : sender);

    assertThat(receiver.findDenyList()).contains(signList(2, 0)).isEqualTo(sender.findDenyList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void contact_listOfARestoredBankWithAnEarlierDate_replacesTheOldClusters(boolean senderInitiates)
      throws IOException {
    receiver.addDenyList(signList(9, 2));
    BankSigner restored = fixture.createSigner(101);
    List<KeyCertificate> certificates =
        List.of(
            fixture.certifySigner(restored), new RestoreEpoch(101, 1).signStatement(fixture.root));
    sender.addKeys(certificates, List.of());
    DenyList expected = restored.signDenyList(2, List.of(new AllowanceId(7, 7)));
    sender.addDenyList(expected);
    fixture.advanceClock(Duration.ofMinutes(1));

    runContact(senderInitiates ? sender : receiver, senderInitiates ? receiver : sender);
    receiver.addDenyList(signList(9, 2));

    assertThat(receiver.findDenyList()).contains(expected).isEqualTo(sender.findDenyList());
  }

  @Test
  void contact_restoredBankAndResponderWithoutTheLatestKey_takesItsNewerList() throws IOException {
    List<KeyCertificate> epoch = List.of(new RestoreEpoch(1, 1).signStatement(fixture.root));
    List.of(sender, receiver).forEach(relay -> relay.addKeys(epoch, List.of()));
    receiver.addKeys(List.of(fixture.certifySigner(fixture.createSigner(2))), List.of());
    receiver.addDenyList(signList(1, 1));
    sender.addDenyList(signList(2, 2));
    fixture.advanceClock(Duration.ofMinutes(1));

    runContact(receiver, sender);

    assertThat(receiver.findDenyList()).contains(signList(2, 2));
  }

  @Test
  void contact_sameEntriesAtLaterTime_sendsNoList() throws IOException {
    int emptyByteCount = runContact(sender, receiver);
    receiver.addDenyList(signList(1, 3));
    sender.addDenyList(signList(2, 3));
    fixture.advanceClock(Duration.ofMinutes(1));

    assertThat(runContact(sender, receiver)).isEqualTo(emptyByteCount);
  }

  @Test
  void contact_longListStoredRecently_isReplacedOnlyAfterItsMinimumAge() throws IOException {
    receiver.addDenyList(signList(1, 100));
    sender.addDenyList(signList(2, 101));

    fixture.advanceClock(Duration.ofMillis(100 * DenyListExchange.MIN_AGE_MILLIS_PER_ENTRY - 1));
    runContact(sender, receiver);
    assertThat(receiver.findDenyList()).contains(signList(1, 100));

    fixture.advanceClock(Duration.ofMillis(1));
    runContact(sender, receiver);
    assertThat(receiver.findDenyList()).contains(signList(2, 101));
  }

  @Test
  void contact_cutDuringFullList_hasPassedAllPacketsOfBothSides() throws IOException {
    sender.addDenyList(signList(1, DenyList.MAX_ENTRY_COUNT));
    sender.setOwnPackets(fixture.createPackets(5));
    receiver.setOwnPackets(fixture.createPackets(100));

    runContact(sender, receiver, RelayFixture.MTU, 50_000);
    assertThat(List.of(sender, receiver)).extracting(Relay::getPacketCount).containsOnly(105);
    assertThat(receiver.findDenyList()).isEmpty();

    runContact(sender, receiver);
    assertThat(receiver.findDenyList()).isPresent();
  }

  @Test
  void addDenyList_forgedOrUnderRevokedKey_doesNotBlockGenuineList() {
    BankSigner stolen = fixture.createSigner(2);
    List<AllowanceId> ids = List.of(new AllowanceId(7, 7));
    receiver.addDenyList(fixture.createSigner(1).signDenyList(Long.MAX_VALUE, ids));
    assertThat(receiver.findDenyList()).isEmpty();

    receiver.addKeys(List.of(fixture.certifySigner(stolen)), List.of());
    receiver.addDenyList(stolen.signDenyList(Long.MAX_VALUE, ids));
    receiver.addKeys(List.of(), List.of(fixture.root.revokeKey(KeyPurpose.SIGNING, 2)));
    receiver.addDenyList(signList(1, 1));
    assertThat(receiver.findDenyList()).contains(signList(1, 1));
  }

  @Test
  void open_storeWithList_restoresIt(@TempDir Path directory) throws IOException {
    RelayOptions options = fixture.createOptions(Routing.DEFAULT);
    try (FileRelayStore store = new FileRelayStore(directory.resolve("relay"))) {
      new Relay(store, fixture.keys, options).addDenyList(signList(1, 1));
    }
    try (FileRelayStore store = new FileRelayStore(directory.resolve("relay"))) {
      assertThat(new Relay(store, fixture.keys, options).findDenyList()).contains(signList(1, 1));
    }
  }

  /** The frames are those of an empty responder of release 0.4.0, which knows the types 1 to 8. */
  @Test
  void contact_responderWithoutDenyLists_getsOnlyReleasedMessageTypes() throws IOException {
    sender.addDenyList(signList(1, 1));
    String hello =
        "0019" + "0101" + fixture.keys.getBankId().toString().substring(0, 8) + "00".repeat(19);
    Reassembler reassembler = new Reassembler();
    List<byte[]> messages = new ArrayList<>();

    try (Contact contact = sender.initiateContact("old", RelayFixture.MTU)) {
      for (String turn : List.of(hello + "000405000000" + "00020801", "00020800")) {
        for (byte[] frame = contact.pollFrame(); frame != null; frame = contact.pollFrame()) {
          messages.addAll(reassembler.acceptFrame(frame));
        }
        contact.acceptFrame(HexFormat.of().parseHex(turn));
      }
      assertThat(contact.isFinished()).isTrue();
    }
    assertThat(messages).isNotEmpty().allMatch(message -> message[0] <= 8);
  }

  private DenyList signList(long issuedAtMillis, int entryCount) {
    return fixture.signer.signDenyList(
        issuedAtMillis,
        LongStream.range(0, entryCount).mapToObj(low -> new AllowanceId(0, low)).toList());
  }
}
