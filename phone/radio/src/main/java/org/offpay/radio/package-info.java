/**
 * Sales and relaying over Bluetooth LE, as docs/integration/radio.md specifies them.
 *
 * <p>{@link org.offpay.radio.Radio} is the entry point. It does no I/O and reads no clock: a {@link
 * org.offpay.radio.RadioAdapter} moves frames, and a {@link org.offpay.radio.RadioScheduler} runs
 * all of this package on one thread. Each link carries one {@code RadioChannel} of messages, whose
 * handler is a {@code Purchase}, a session of the {@code Seller}, or a contact of the {@code
 * RadioRelay}. A channel is never repaired: after any fault it is closed, and the central opens
 * another. That is safe because the wallet's and the relay's steps are idempotent.
 */
package org.offpay.radio;
