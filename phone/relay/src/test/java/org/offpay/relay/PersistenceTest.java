package org.offpay.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.offpay.relay.RelayFixture.offerPackets;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.keys.BankKeys;
import org.offpay.relay.routing.Routing;
import org.offpay.relay.store.FileRelayStore;

class PersistenceTest {
  private final RelayFixture fixture = new RelayFixture(1);
  private Path file;

  @BeforeEach
  void selectFile(@TempDir Path directory) {
    file = directory.resolve("relay.log");
  }

  @Test
  void tryOpen_storeIsOpen_returnsNothingUntilItIsClosed() throws IOException {
    try (FileRelayStore first = FileRelayStore.tryOpen(file).orElseThrow()) {
      assertThat(FileRelayStore.tryOpen(file)).isEmpty();
    }

    FileRelayStore.tryOpen(file).orElseThrow().close();
  }

  @Test
  void reopen_afterChanges_restoresPacketsVerdictsAndQuotas() throws IOException {
    List<byte[]> carried = fixture.createPackets(1000);
    List<byte[]> own = fixture.createPackets(2);
    Verdict receipt = fixture.signReceipt(carried.get(0));
    useRelay(
        relay -> {
          offerPackets(relay, "peer", carried);
          relay.setOwnPackets(own);
          relay.setOwnPackets(own.subList(0, 1));
          relay.addVerdicts(List.of(receipt));
        });

    useRelay(
        relay -> {
          assertThat(relay.listPackets()).hasSize(1000).startsWith(own.get(0), carried.get(1));
          assertThat(relay.listVerdicts()).containsExactly(receipt);
          assertThat(offerPackets(relay, "peer", fixture.createPackets(5))).isOne();
        });
  }

  @Test
  void deliverOwnVerdicts_walletFails_deliversAgainAfterRestartAndThenNoMore() throws IOException {
    byte[] packet = fixture.createPacket();
    useRelay(
        relay -> {
          relay.addOwnPacket(packet);
          relay.addVerdicts(List.of(fixture.signReceipt(packet)));
          assertThatThrownBy(
                  () ->
                      relay.deliverOwnVerdicts(
                          (keys, verdicts) -> {
                            throw new IllegalStateException("wallet failed");
                          }))
              .hasMessage("wallet failed");
        });
    fixture.advanceClock(Duration.ofDays(30));

    List<Verdict> delivered = new ArrayList<>();
    useRelay(relay -> relay.deliverOwnVerdicts((keys, verdicts) -> delivered.addAll(verdicts)));
    useRelay(relay -> relay.deliverOwnVerdicts((keys, verdicts) -> delivered.addAll(verdicts)));

    assertThat(delivered).containsExactly(fixture.signReceipt(packet));
  }

  @Test
  void reopen_fileTruncatedWithinARecord_keepsThePrefixAndLaterWrites() throws IOException {
    List<byte[]> packets = fixture.createPackets(3);
    useRelay(relay -> relay.addOwnPacket(packets.get(0)));
    int prefixLength = (int) Files.size(file);
    useRelay(relay -> relay.addOwnPacket(packets.get(1)));
    byte[] content = Files.readAllBytes(file);

    for (int length = prefixLength; length < content.length; length += 7) {
      Files.write(file, Arrays.copyOf(content, length));
      useRelay(relay -> relay.addOwnPacket(packets.get(2)));
      useRelay(
          relay -> assertThat(relay.listPackets()).containsExactly(packets.get(0), packets.get(2)));
    }
  }

  @Test
  void reopen_damagedRecord_doesNotReturnIt() throws IOException {
    List<byte[]> packets = fixture.createPackets(2);
    useRelay(relay -> relay.setOwnPackets(packets));
    byte[] content = Files.readAllBytes(file);
    content[content.length - 100] ^= 1;
    Files.write(file, content);

    useRelay(relay -> assertThat(relay.listPackets()).containsExactly(packets.get(0)));
  }

  @Test
  void write_manyGenerationsOfPackets_keepsTheFileBounded() throws IOException {
    useRelay(
        relay ->
            IntStream.range(0, 100)
                .forEach(generation -> relay.setOwnPackets(fixture.createPackets(200))));

    assertThat(Files.size(file)).isLessThan(600_000);
    useRelay(relay -> assertThat(relay.getPacketCount()).isEqualTo(200));
  }

  @Test
  void write_afterAFailedAppend_rewritesEverything() throws IOException {
    List<byte[]> packets = fixture.createPackets(2);
    try (FileRelayStore store = new FileRelayStore(file)) {
      Relay relay = new Relay(store, fixture.keys, fixture.createOptions(Routing.DEFAULT));
      Files.delete(file);
      assertThatThrownBy(() -> relay.addOwnPacket(packets.get(0)))
          .isInstanceOf(UncheckedIOException.class);
      relay.addOwnPacket(packets.get(1));
    }

    useRelay(relay -> assertThat(relay.listPackets()).containsExactlyElementsOf(packets));
  }

  @Test
  void open_unknownVersion_failsAndLeavesTheFile() throws IOException {
    byte[] content = {'O', 'P', 'R', 'L', 0, 0, 0, 2, 42};
    Files.write(file, content);

    assertThatThrownBy(() -> useRelay(relay -> {})).hasMessageContaining("unsupported version 2");
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void open_anyHeaderBitFlipped_keepsThePacketsAndRepairsTheFile() throws IOException {
    useRelay(relay -> relay.addOwnPacket(fixture.createPacket()));
    byte[] intact = Files.readAllBytes(file);

    for (int bit = 0; bit < Long.SIZE; bit++) {
      byte[] damaged = intact.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, damaged);
      useRelay(relay -> assertThat(relay.getPacketCount()).isOne());
      assertThat(file).hasBinaryContent(intact);
    }
  }

  @Test
  void open_truncatedZeroedOrForeignFile_refusesOnlyTheForeignOne() throws IOException {
    for (byte[] content : List.of(new byte[0], new byte[] {'O', 'P'}, new byte[4_096])) {
      Files.write(file, content);
      useRelay(relay -> assertThat(relay.getPacketCount()).isZero());
    }
    Files.writeString(file, "SQLite format 3");

    assertThatThrownBy(() -> useRelay(relay -> {})).hasMessageContaining("not a relay store");
    assertThat(file).hasContent("SQLite format 3");
  }

  @Test
  void open_storeOfAnotherBank_namesBothBanks() throws IOException {
    useRelay(relay -> relay.addOwnPacket(fixture.createPacket()));
    BankKeys otherKeys = new RelayFixture(2).keys;

    try (FileRelayStore store = new FileRelayStore(file)) {
      assertThatThrownBy(() -> new Relay(store, otherKeys, RelayOptions.createDefault()))
          .hasMessageContainingAll(
              fixture.keys.getBankId().toString(), otherKeys.getBankId().toString());
    }
  }

  @Test
  void open_versionOneFile_restoresEveryRecordType() throws IOException {
    List<byte[]> packets = fixture.createPackets(4);
    try (InputStream content = getClass().getResourceAsStream("/relay-v1.bin")) {
      Files.copy(content, file);
    }

    useRelay(
        relay -> {
          assertThat(relay.listPackets()).containsExactly(packets.get(0), packets.get(2));
          assertThat(relay.listVerdicts()).containsExactly(fixture.signReceipt(packets.get(3)));
        });
  }

  private void useRelay(Consumer<Relay> action) throws IOException {
    try (FileRelayStore store = new FileRelayStore(file)) {
      action.accept(new Relay(store, fixture.keys, fixture.createOptions(Routing.DEFAULT)));
    }
  }
}
