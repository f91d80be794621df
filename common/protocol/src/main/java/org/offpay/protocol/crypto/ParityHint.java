package org.offpay.protocol.crypto;

/**
 * The parity of the y coordinate of R = (e/s)G + (r/s)Q, for a P-256 signature (r, s) as encoded.
 * It lets the bank verify in batches. A wrong hint costs time and never changes a verdict.
 */
public enum ParityHint {
  UNKNOWN,
  EVEN,
  ODD
}
