/** The configuration of SOFAJRaft: its options, threads, timers and service providers. */
package org.offpay.consensus.jraft;
