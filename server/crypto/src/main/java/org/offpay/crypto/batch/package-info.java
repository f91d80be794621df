/** Verifies many ECDSA P-256 signatures at once, with the same verdicts as the library. */
package org.offpay.crypto.batch;
