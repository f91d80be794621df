/** Small interfaces over the public-key primitives, a portable provider, hashes and HPKE. */
package org.offpay.protocol.crypto;
