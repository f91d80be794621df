package org.offpay.node.proposal;

import java.util.concurrent.CompletableFuture;
import org.offpay.ledger.api.Reply;

/** An encoded command that waits for its log entry. */
record PendingCommand(byte[] encoded, CompletableFuture<Reply> reply) {}
