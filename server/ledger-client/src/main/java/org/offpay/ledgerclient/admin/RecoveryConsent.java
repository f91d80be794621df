package org.offpay.ledgerclient.admin;

/** An operator's statement that ends a wait which a replica cannot safely end by itself. */
public enum RecoveryConsent {
  /** The shard has never had a log, so its empty members begin one. */
  FOUND,
  /** The shard has no other member, so this disk is not a copy from before the shard grew. */
  SOLE_MEMBER,
  /** No disk of the answering majority is an old copy, so that majority holds every commit. */
  RESUME,
  /** Commits may be lost. The shard continues from the longest log, and serves only backups. */
  EXPORT_ONLY
}
