/** The entry point for an app: one class that connects a wallet, its relay and the bank. */
package org.offpay.sdk;
