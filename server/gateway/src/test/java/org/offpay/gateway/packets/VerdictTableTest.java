package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.offpay.gateway.spool.PacketKey;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Verdict;

class VerdictTableTest {
  private static final int CAPACITY = 4096;

  private final VerdictTable table = new VerdictTable(CAPACITY);

  @Test
  void findVerdict_afterTenTimesTheCapacity_returnsRecentEntriesAndNeverAnotherVerdict() {
    int storedCount = 10 * CAPACITY;
    for (int number = 0; number < storedCount; number++) {
      table.storeVerdict(createDigest(number), 0, createVerdict(number), 0);
    }
    List<Integer> found =
        IntStream.range(0, 2 * storedCount)
            .filter(number -> table.findVerdict(createDigest(number), 0, 0) != null)
            .boxed()
            .toList();
    assertThat(found)
        .hasSizeBetween(CAPACITY * 95 / 100, CAPACITY)
        .allMatch(number -> number > storedCount - 2 * CAPACITY)
        .allMatch(
            number ->
                Arrays.equals(
                    table.findVerdict(createDigest(number), 0, 0), createVerdict(number)));
  }

  @Test
  void findVerdict_otherLastByteOtherGenerationOrExpired_misses() {
    PacketKey key = createDigest(1);
    table.storeVerdict(key, 0, createVerdict(1), 0);
    PacketKey similar = new PacketKey(key.first(), key.second(), key.third(), key.fourth() ^ 1);
    assertThat(table.findVerdict(similar, 0, 0)).isNull();
    assertThat(table.findVerdict(key, 1, 0)).isNull();
    assertThat(table.findVerdict(key, 0, VerdictTable.VERDICT_LIFETIME_NANOS - 1))
        .isEqualTo(createVerdict(1));
    assertThat(table.findVerdict(key, 0, VerdictTable.VERDICT_LIFETIME_NANOS)).isNull();
  }

  private static PacketKey createDigest(int number) {
    return PacketKey.compute(createVerdict(number));
  }

  private static byte[] createVerdict(int number) {
    return Arrays.copyOf(
        Protocol.startMessage(Verdict.LENGTH).writeInt32(number).toBytes(), Verdict.LENGTH);
  }
}
