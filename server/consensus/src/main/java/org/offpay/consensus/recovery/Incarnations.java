package org.offpay.consensus.recovery;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * The latest known incarnation of each member, by node id. Every recovery starts a higher one, so a
 * disk and a recovery record that are outdated together, as on a former host, are still detected.
 */
public record Incarnations(Map<Integer, Long> numbers) {
  static final Incarnations NONE = new Incarnations(Map.of());

  static Incarnations of(int nodeId, long number) {
    return new Incarnations(Map.of(nodeId, number));
  }

  static Incarnations readFrom(DataInput input) throws IOException {
    Map<Integer, Long> numbers = new TreeMap<>();
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      numbers.put(input.readInt(), input.readLong());
    }
    return new Incarnations(numbers);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeShort(numbers.size());
    for (Map.Entry<Integer, Long> entry : numbers.entrySet()) {
      output.writeInt(entry.getKey());
      output.writeLong(entry.getValue());
    }
  }

  /** Returns 0 if none is known. */
  long getNumber(int nodeId) {
    return numbers.getOrDefault(nodeId, 0L);
  }

  Incarnations mergeWith(Incarnations other) {
    Map<Integer, Long> merged = new TreeMap<>(numbers);
    other.numbers.forEach((nodeId, number) -> merged.merge(nodeId, number, Math::max));
    return new Incarnations(merged);
  }
}
