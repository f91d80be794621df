package org.offpay.ledger.api.feed;

/** An encoded event with its position; see {@link FeedPositions}. */
public record FeedRecord(long position, byte[] bytes) {
  /** Decodes the event. */
  public FeedEvent decode() {
    return FeedCodec.decode(bytes);
  }
}
