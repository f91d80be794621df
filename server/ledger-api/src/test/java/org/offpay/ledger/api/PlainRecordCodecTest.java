package org.offpay.ledger.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.offpay.protocol.WalletId;

/** Replicas of different releases compare digests of their rows, so the bytes must not change. */
class PlainRecordCodecTest {
  private final Random random = new Random(1);

  record Sample(
      long number,
      int smallNumber,
      boolean flag,
      @Nullable Long boxedNumber,
      byte @Nullable [] bytes,
      String text,
      WalletStatus status,
      @Nullable WalletId wallet,
      long[] numbers,
      @Nullable List<List<WalletId>> walletLists,
      List<Integer> smallNumbers,
      List<byte[]> blobs) {}

  @Test
  void tryEncode_plainRecord_givesTheBytesOfJacksonAndDecodesThem() {
    for (int attempt = 0; attempt < 20_000; attempt++) {
      Sample sample = generateSample("x".repeat(random.nextInt(256)));
      byte[] expected = Cbor.encodeWithJackson(sample);

      assertThat(PlainRecordCodec.tryEncode(sample)).isEqualTo(expected);
      Object decoded = PlainRecordCodec.tryDecode(expected, 0, Sample.class);
      assertThat(decoded).isNotNull();
      assertThat(Cbor.encodeWithJackson(decoded)).isEqualTo(expected);
    }
  }

  @Test
  void encode_longOrNonAsciiText_givesTheBytesOfJackson() {
    for (String text : new String[] {"x".repeat(256), "x".repeat(9_000), "Chai ₹", "é"}) {
      Sample sample = generateSample(text);

      assertThat(Cbor.encode(sample)).isEqualTo(Cbor.encodeWithJackson(sample));
      assertThat(Cbor.decode(Cbor.encode(sample), Sample.class).text()).isEqualTo(text);
    }
  }

  @Test
  void tryDecode_damagedBytes_declinesOrAgreesWithJackson() {
    int acceptedCount = 0;
    for (int attempt = 0; attempt < 50_000; attempt++) {
      byte[] bytes = Cbor.encodeWithJackson(generateSample("tea"));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      byte[] damaged = Arrays.copyOf(bytes, bytes.length + random.nextInt(3) - 1);

      Object decoded = PlainRecordCodec.tryDecode(damaged, 0, Sample.class);

      if (decoded != null) {
        acceptedCount++;
        assertThat(Cbor.encodeWithJackson(decoded))
            .isEqualTo(Cbor.encodeWithJackson(Cbor.decodeWithJackson(damaged, 0, Sample.class)));
      }
    }
    assertThat(acceptedCount).isBetween(1_000, 49_000);
  }

  @SuppressWarnings("NullAway") // javac 17 does not expose annotations of record parameters.
  private Sample generateSample(String text) {
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(10))];
    random.nextBytes(bytes);
    return new Sample(
        generateNumber(),
        (int) generateNumber(),
        random.nextBoolean(),
        random.nextBoolean() ? null : generateNumber(),
        random.nextInt(8) == 0 ? null : bytes,
        text,
        random.nextBoolean() ? WalletStatus.ACTIVE : WalletStatus.FROZEN,
        random.nextBoolean() ? null : new WalletId(generateNumber()),
        LongStream.generate(this::generateNumber)
            .limit(random.nextInt(1 << random.nextInt(10)))
            .toArray(),
        random.nextInt(8) == 0
            ? null
            : Collections.nCopies(
                random.nextInt(3),
                Collections.nCopies(random.nextInt(30), new WalletId(generateNumber()))),
        Collections.nCopies(random.nextInt(3), (int) generateNumber()),
        Collections.nCopies(random.nextInt(2), bytes));
  }

  /** Returns a number near a power of two, or near 24, where the length of the encoding changes. */
  private long generateNumber() {
    long base = random.nextInt(10) == 0 ? 24 : 1L << random.nextInt(Long.SIZE);
    return (random.nextBoolean() ? base : -base) + random.nextInt(5) - 2;
  }
}
