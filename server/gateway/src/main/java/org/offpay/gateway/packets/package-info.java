/**
 * The packet path: {@code PacketPipeline} deduplicates and admits packets, {@code PacketProcessor}
 * verifies them, has their shards decide them and signs the verdicts.
 */
package org.offpay.gateway.packets;
