/** The radio's adapter for Android. */
package org.offpay.app.bluetooth;
