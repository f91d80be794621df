/** What a leader does besides replication: it balances leadership and changes the membership. */
package org.offpay.consensus.leader;
