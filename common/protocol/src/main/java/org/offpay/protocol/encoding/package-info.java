/** Big-endian reading and writing, and the text forms of bytes. */
package org.offpay.protocol.encoding;
