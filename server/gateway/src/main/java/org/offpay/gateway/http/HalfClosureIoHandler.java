package org.offpay.gateway.http;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a half-closed socket writable with Netty's epoll handler. Such a socket is interested in no
 * event, so Netty 4.2.21 removes it from the epoll set, but fails with ENOENT to add it again for a
 * write. This handler keeps it there, edge-triggered so that a reset is reported only once.
 *
 * <p>It also removes the interest in {@code EPOLLRDHUP}, on which Netty reads all remaining input,
 * even from a paused socket. A read then finds the end of the input.
 */
record HalfClosureIoHandler(IoHandler epoll) implements IoHandler {
  private record Registration(IoRegistration delegate) implements IoRegistration {
    @Override
    public long submit(IoOps ops) {
      EpollIoOps interests = ((EpollIoOps) ops).without(EpollIoOps.EPOLLRDHUP);
      return delegate.submit(interests.equals(EpollIoOps.NONE) ? EpollIoOps.EPOLLET : interests);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // The interface's signature.
    public <T> T attachment() {
      return delegate.attachment();
    }

    @Override
    public boolean isValid() {
      return delegate.isValid();
    }

    @Override
    public boolean cancel() {
      return delegate.cancel();
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new Registration(epoll.register(handle));
  }

  @Override
  public void initialize() {
    epoll.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return epoll.run(context);
  }

  @Override
  public void prepareToDestroy() {
    epoll.prepareToDestroy();
  }

  @Override
  public void destroy() {
    epoll.destroy();
  }

  @Override
  public void wakeup() {
    epoll.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return epoll.isCompatible(handleType);
  }
}
