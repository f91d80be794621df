/** Wire formats, value types and portable cryptography. */
package org.offpay.protocol;
