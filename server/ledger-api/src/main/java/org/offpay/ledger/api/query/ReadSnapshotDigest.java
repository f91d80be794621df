package org.offpay.ledger.api.query;

/** Hashes every row of a cut. All replicas of a shard must return the same digest. */
public record ReadSnapshotDigest(long epoch) implements SnapshotQuery<ReadSnapshotDigest.Result> {
  /** The SHA-256 digest in hexadecimal, and the number of rows. */
  public record Result(String digest, long rowCount) {}
}
