/** JSON types of the HTTPS APIs. */
package org.offpay.api;
