package org.offpay.ledger.api.feed;

/** An encoded event with its position. A shard's positions count from 0 without gaps. */
public record FeedRecord(long position, byte[] bytes) {
  /** Decodes the event. */
  public FeedEvent decode() {
    return FeedCodec.decode(bytes);
  }
}
