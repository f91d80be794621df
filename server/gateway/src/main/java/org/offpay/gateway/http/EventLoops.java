package org.offpay.gateway.http;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The I/O threads of listeners. A thread starts with its first task. */
public final class EventLoops implements AutoCloseable {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;

  private final EventLoopGroup group;
  private final List<EventLoop> loops;

  /** Creates loops that wake for each event. */
  public EventLoops(String threadName, int threadCount) {
    this(threadName, threadCount, DefaultSelectStrategyFactory.INSTANCE);
  }

  /** Creates loops that, under load, poll every {@code sleepTime}; see {@link PollCoalescer}. */
  public EventLoops(String threadName, int threadCount, Duration sleepTime) {
    this(threadName, threadCount, sleepTime, LockSupport::parkNanos);
  }

  /** As above, but {@code sleeper} may choose another duration than the one that it is given. */
  public EventLoops(String threadName, int threadCount, Duration sleepTime, LongConsumer sleeper) {
    this(threadName, threadCount, () -> new PollCoalescer(sleepTime, System::nanoTime, sleeper));
  }

  private EventLoops(String threadName, int threadCount, SelectStrategyFactory strategies) {
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory(threadName, true),
            Epoll.isAvailable()
                ? executor ->
                    new HalfClosureIoHandler(
                        EpollIoHandler.newFactory(/* maxEvents= */ 0, strategies)
                            .newHandler(executor))
                : NioIoHandler.newFactory());
    loops = Stream.generate(group::next).limit(threadCount).toList();
  }

  public List<EventLoop> listLoops() {
    return loops;
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
