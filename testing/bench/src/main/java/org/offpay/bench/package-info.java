/** Load generator and history checker. */
package org.offpay.bench;
