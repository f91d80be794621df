/** One class for each task of the user. They run on the main thread. */
package org.offpay.app.screens;
