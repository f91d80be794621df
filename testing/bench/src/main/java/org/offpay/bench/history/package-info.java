/** What the clients sent and got back, in primitive arrays, and its JSON Lines form. */
package org.offpay.bench.history;
