/** Native implementations of the cryptography interfaces. */
package org.offpay.crypto;
