/** The wallet's storage interface, with implementations on SQLite and in memory. */
package org.offpay.wallet.store;
