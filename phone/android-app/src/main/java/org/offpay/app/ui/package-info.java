/** The views from which the screens are composed. */
package org.offpay.app.ui;
