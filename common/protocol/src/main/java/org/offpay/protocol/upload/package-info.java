/** The body of {@code POST /v1/packets}, and the checks that a gateway makes on each packet. */
package org.offpay.protocol.upload;
