/** Registration, funding and support of wallets by the bank's own systems. */
package org.offpay.api.bank;
