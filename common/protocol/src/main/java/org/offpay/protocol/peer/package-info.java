/** Messages between phones, for a radio link or QR codes. */
package org.offpay.protocol.peer;
