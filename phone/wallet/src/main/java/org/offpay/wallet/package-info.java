/** Phone library that pays and accepts payments offline. */
package org.offpay.wallet;
