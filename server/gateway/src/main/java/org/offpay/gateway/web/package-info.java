/** Serves the files of browser applications from memory. */
package org.offpay.gateway.web;
