package org.offpay.bench.http;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Connections that stay open and silent until the gateway closes them. Confined to one event loop.
 */
final class AbandonedConnections {
  private final Set<Channel> channels = new LinkedHashSet<>();
  private final int maxCount;
  private final GatewayActivity activity;

  AbandonedConnections(int maxCount, GatewayActivity activity) {
    this.maxCount = maxCount;
    this.activity = activity;
  }

  /**
   * Beyond {@code maxCount} the generator lacks descriptors, so it closes the oldest and counts it.
   */
  void addChannel(Channel channel) {
    channels.add(channel);
    channel.closeFuture().addListener(closure -> channels.remove(channel));
    if (channels.size() > maxCount) {
      activity.recordForcedClose();
      channels.iterator().next().close();
    }
  }
}
