package org.offpay.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IndexCodecTest {
  @Property(seed = "1")
  void decodePositions_encodedAscendingPositions_returnsThem(@ForAll long[] numbers) {
    long[] positions =
        Arrays.stream(numbers).map(number -> number & Long.MAX_VALUE).sorted().toArray();
    LongArrayList decoded = new LongArrayList();

    IndexCodec.decodePositions(
        IndexCodec.encodePositions(positions, 0, positions.length), decoded::add);

    assertThat(decoded.toLongArray()).isEqualTo(positions);
  }

  @Property(seed = "1")
  void encodeKey_twoNumbers_preservesSignedOrder(
      @ForAll long wallet, @ForAll long left, @ForAll long right) {
    int order =
        Arrays.compareUnsigned(
            IndexCodec.encodeKey(wallet, left), IndexCodec.encodeKey(wallet, right));

    assertThat(Integer.signum(order)).isEqualTo(Long.compare(left, right));
  }
}
