package org.offpay.ledgerclient.admin;

import java.util.List;

/** The files of one shard's backup. */
public record BackupListing(List<Entry> files) {
  /** A file; {@code name} is a relative path. */
  public record Entry(String name, long sizeBytes) {}
}
