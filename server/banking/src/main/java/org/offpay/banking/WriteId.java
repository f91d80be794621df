package org.offpay.banking;

import java.util.HexFormat;
import org.offpay.ledger.api.OpenWrite;

/** Names an undecided write in the API, and orders lists of them: its shard, then a digest. */
record WriteId(int shard, byte[] digest) {
  private static final int SHARD_DIGITS = 4;

  static WriteId createFirst(int shard) {
    return new WriteId(shard, new byte[OpenWrite.ID_LENGTH]);
  }

  static WriteId parse(String text) {
    return new WriteId(
        HexFormat.fromHexDigits(text, 0, SHARD_DIGITS),
        HexFormat.of().parseHex(text, SHARD_DIGITS, text.length()));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits((short) shard) + HexFormat.of().formatHex(digest);
  }
}
