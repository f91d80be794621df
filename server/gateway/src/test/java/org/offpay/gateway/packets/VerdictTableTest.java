package org.offpay.gateway.packets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.Verdict;

class VerdictTableTest {
  private static final int CAPACITY = 4096;

  /** The 32-bit store time wraps during each test. */
  private final AtomicLong clockMillis = new AtomicLong(0xFFFF_FF00L);

  private final VerdictTable table = new VerdictTable(CAPACITY, clockMillis::get);

  @Test
  void findVerdict_afterTenTimesTheCapacity_returnsRecentEntriesAndNeverAnotherVerdict() {
    int storedCount = 10 * CAPACITY;
    for (int number = 0; number < storedCount; number++) {
      clockMillis.incrementAndGet();
      table.storeVerdict(createDigest(number), 0, createVerdict(number));
    }
    List<Integer> found =
        IntStream.range(0, 2 * storedCount)
            .filter(number -> table.findVerdict(createDigest(number), 0) != null)
            .boxed()
            .toList();
    assertThat(found)
        .hasSizeBetween(CAPACITY * 95 / 100, CAPACITY)
        .allMatch(number -> number > storedCount - 2 * CAPACITY)
        .allMatch(
            number ->
                Arrays.equals(table.findVerdict(createDigest(number), 0), createVerdict(number)));
  }

  @Test
  void findVerdict_otherLastByteOtherGenerationOrExpired_misses() {
    table.storeVerdict(createDigest(1), 0, createVerdict(1));
    byte[] similar = createDigest(1).toBytes();
    similar[similar.length - 1] ^= 1;
    assertThat(table.findVerdict(new PacketDigest(similar), 0)).isNull();
    assertThat(table.findVerdict(createDigest(1), 1)).isNull();
    clockMillis.addAndGet(VerdictTable.VERDICT_LIFETIME_MILLIS - 1);
    assertThat(table.findVerdict(createDigest(1), 0)).isEqualTo(createVerdict(1));
    clockMillis.incrementAndGet();
    assertThat(table.findVerdict(createDigest(1), 0)).isNull();
  }

  private static PacketDigest createDigest(int number) {
    return PacketDigest.compute(createVerdict(number));
  }

  private static byte[] createVerdict(int number) {
    return Arrays.copyOf(
        Protocol.startMessage(Verdict.LENGTH).writeInt32(number).toBytes(), Verdict.LENGTH);
  }
}
