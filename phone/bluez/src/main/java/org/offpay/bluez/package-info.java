/** The radio's adapter for Linux, on BlueZ's D-Bus API. {@code tools/check-radio} tests it. */
package org.offpay.bluez;
