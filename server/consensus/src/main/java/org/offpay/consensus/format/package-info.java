/** Value types and encodings that the stored and the wire formats share. */
package org.offpay.consensus.format;
