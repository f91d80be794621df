/** What a phone sends and receives. */
package org.offpay.api.wallet;
