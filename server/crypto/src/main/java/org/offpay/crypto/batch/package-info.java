/**
 * Verifies many ECDSA P-256 signatures at once, with the same verdicts as the library.
 *
 * <p>This is the project's only curve arithmetic. It sees public values only, so it need not run in
 * constant time, and it can only accept. Read from {@code SignatureBatch} down to {@code
 * BatchEquation}, {@code GroupEvaluator} and {@code FieldArithmetic}.
 */
package org.offpay.crypto.batch;
