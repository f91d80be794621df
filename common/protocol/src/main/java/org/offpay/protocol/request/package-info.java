/** Signatures on a wallet's HTTP requests. */
package org.offpay.protocol.request;
