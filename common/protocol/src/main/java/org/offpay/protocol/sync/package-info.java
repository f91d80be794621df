/** The message with which a phone synchronizes, and the encrypted datagrams that carry it. */
package org.offpay.protocol.sync;
