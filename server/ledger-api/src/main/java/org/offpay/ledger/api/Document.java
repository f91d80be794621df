package org.offpay.ledger.api;

import org.jspecify.annotations.Nullable;

/**
 * A version of a cluster document.
 *
 * @param version 0 if the document was never stored
 * @param content null if the reader already has this version, or the version is 0
 */
public record Document(long version, byte @Nullable [] content) {}
