package org.offpay.gateway.packets;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.spool.Partition;
import org.offpay.protocol.PacketDigest;
import org.offpay.protocol.upload.UploadResult;

/**
 * The one computation that all concurrent copies of a packet share.
 *
 * @param source the spool partition that holds the packet, or null for an upload
 */
record PacketTask(
    byte[] packet,
    PacketDigest digest,
    @Nullable Partition source,
    long receivedAtNanos,
    CompletableFuture<UploadResult> result) {}
