package org.offpay.admin.csv;

/** What spaces around an identifier mean. The bank compares identifiers byte for byte. */
public enum PaddingRule {
  /** They are ambiguous, so the row is an error. */
  REFUSE,
  /** They are part of the identifier. */
  KEEP,
  /** They are the file's layout. */
  TRIM
}
