/**
 * Durable storage of undecided packets: the gateway's journal and overflow log ({@code Spool}), and
 * their second copies on the nodes ({@code NodeCopies}).
 */
package org.offpay.gateway.spool;
