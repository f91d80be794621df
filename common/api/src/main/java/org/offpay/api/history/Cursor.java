package org.offpay.api.history;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.offpay.api.Validation;

/**
 * One feed position for each shard, written as {@code 120-0-87}. A shard that was added after the
 * cursor was made is at position 0.
 */
public record Cursor(List<Long> positions) {
  private static final Pattern POSITION = Pattern.compile("[0-9]{1,18}");

  public Cursor {
    positions = List.copyOf(positions);
  }

  public static Cursor parse(String text) {
    List<Long> positions = new ArrayList<>();
    for (String position : text.split("-", -1)) {
      Validation.check(
          POSITION.matcher(position).matches(), "expected a cursor such as 120-0-87", text);
      positions.add(Long.parseLong(position));
    }
    return new Cursor(positions);
  }

  public long getPosition(int shard) {
    return shard < positions.size() ? positions.get(shard) : 0;
  }

  @Override
  public String toString() {
    return positions.stream().map(String::valueOf).collect(Collectors.joining("-"));
  }
}
