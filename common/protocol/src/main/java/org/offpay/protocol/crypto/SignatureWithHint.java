package org.offpay.protocol.crypto;

/** The r and s of a P-256 signature, and the parity of its point R. */
public record SignatureWithHint(byte[] signature, ParityHint hint) {}
