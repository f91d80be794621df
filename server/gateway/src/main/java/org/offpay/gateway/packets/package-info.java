/**
 * The packet path. {@code Intake} takes uploads on any thread and answers them. One thread owns all
 * other state: {@code PacketRouter} moves each distinct packet through the states of {@code
 * PacketEntry}, {@code OpeningQueue} and {@code ShardAdmission} decide what is refused, and {@code
 * SpoolReplayer} and {@code CopyReplayer} bring stored packets back. {@code
 * docs/internals/flow-control.md} has the invariants.
 */
package org.offpay.gateway.packets;
