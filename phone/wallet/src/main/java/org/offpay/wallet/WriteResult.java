package org.offpay.wallet;

/**
 * The bank's answer to a load or a refund.
 *
 * @param isRepetition whether an earlier call had started this write, which moves money only once.
 *     The user must be told, in case she meant a second one.
 */
public record WriteResult<R>(R answer, boolean isRepetition) {}
