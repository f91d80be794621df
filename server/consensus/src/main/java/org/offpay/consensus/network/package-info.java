/** The messages between the replicas of a group, and the clock readings that they carry. */
package org.offpay.consensus.network;
