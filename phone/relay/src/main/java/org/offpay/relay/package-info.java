/** Phone library that stores, carries and uploads packets. */
package org.offpay.relay;
