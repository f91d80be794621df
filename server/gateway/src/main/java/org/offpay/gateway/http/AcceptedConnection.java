package org.offpay.gateway.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.gateway.http.ConnectionMetrics.DropReason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One HTTP/1.1 connection, with at most one request in progress. Confined to its event loop. */
final class AcceptedConnection extends ChannelInboundHandlerAdapter {
  private static final Logger logger = LoggerFactory.getLogger(AcceptedConnection.class);

  /** The handler of a longer body takes so long that other connections go first. */
  static final int MAX_SMALL_BODY_BYTES = 32 << 10;

  /** An upload reserves its whole length only after this many bytes, so a head alone takes none. */
  private static final int ADMISSION_PREFIX_BYTES = 16 << 10;

  private static final long ADMISSION_INTERVAL_MILLIS = 100;

  /** After these, an upload that has arrived whole is refused if its client is still connected. */
  private static final int MAX_ADMISSION_RETRIES = 3;

  /** At a stop, an upload that had waited is closed after this time without input. */
  private static final long STOP_STALL_MILLIS = 1_000;

  private static final int RESPONSE_SLICE_BYTES = 16 << 10;

  /** A read with a longer response gets 429 if the budget has no room for that. */
  private static final int MAX_UNRESERVED_RESPONSE_BYTES = 512 << 10;

  private final Channel channel;
  private final Router router;
  private final ConnectionTable table;
  private final Executor largeRequests;
  private final SerialRequestDecoder decoder;
  private final ByteBudget budget;

  /** That of the current exchange. While its handler runs, it outlasts the connection. */
  private ByteBudget.Lease lease;

  /** Also true while a complete upload waits for admission. */
  private boolean isHandlerRunning;

  /** From its accepted head until its response has been written. */
  private @Nullable ServerRequest request;

  /** Null unless the body of {@code request} is arriving. That of a refused one is discarded. */
  private @Nullable BodyBuffer body;

  /** Null unless {@code request} is an upload that the byte budget has yet to admit. */
  private @Nullable ByteBuf unadmittedPrefix;

  /** The charge of the current upload if its body is shorter. */
  private int minUploadBytes;

  private int admissionRetryCount;
  private boolean isAwaitingAdmission;

  /**
   * Set from the upload's first wait for admission until its handler has run, or its body is
   * discarded.
   */
  private boolean isDelayed;

  // An exchange ends when both are false. A refusal can be written before its request is read.
  private boolean isReading;
  private boolean isResponding;

  /** Whether the final response of this exchange has been passed to the channel. */
  private boolean hasResponse;

  /** After a failed write, only the uploads that the client has pipelined are still handled. */
  private volatile boolean hasWriteFailed;

  private boolean isStopping;
  private boolean isLingering;
  private boolean isHeadRequest;
  private boolean isCrossOrigin;
  private boolean isKeepAlive;
  private HttpVersion version = HttpVersion.HTTP_1_1;

  /** {@code largeRequests} runs the handlers of large bodies, on the event loop. */
  AcceptedConnection(
      Channel channel,
      SerialRequestDecoder decoder,
      Router router,
      ConnectionTable table,
      ByteBudget budget,
      Executor largeRequests) {
    this.channel = channel;
    this.decoder = decoder;
    this.router = router;
    this.table = table;
    this.largeRequests = largeRequests;
    this.budget = budget;
    lease = budget.createLease(WorkClass.READ);
  }

  EventLoop getEventLoop() {
    return channel.eventLoop();
  }

  boolean isInputOpen() {
    return channel.isOpen() && !decoder.isInputEnded() && !hasWriteFailed;
  }

  SSLSession getTlsSession() {
    return channel.pipeline().get(SslHandler.class).engine().getSession();
  }

  void sendResponse(ServerRequest answeredRequest, ServerResponse response) {
    if (answeredRequest.equals(request)) {
      writeResponse(response);
    }
  }

  /**
   * Makes {@code byteCount} the charge of the current request, or throws an {@link ApiException}.
   */
  void reserveBytes(long byteCount) {
    if (!lease.tryResize(byteCount)) {
      throw createOverloadError();
    }
  }

  /** Closes the connection now if it is idle, or else after the response in progress. */
  ChannelFuture closeGracefully() {
    isStopping = true;
    isKeepAlive = false;
    if (!isResponding) {
      channel.close();
    }
    closeIfStalled(-1);
    return channel.closeFuture();
  }

  void drop(DropReason reason) {
    table.getMetrics().countDrop(reason);
    closeSocket();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (!isLingering) {
        readMessage((HttpObject) message);
      }
    } catch (Router.MethodNotAllowedException e) {
      writeResponse(e.toResponse());
    } catch (RuntimeException e) {
      handleFailure(e);
    } finally {
      ReferenceCountUtil.release(message);
    }
    if (message instanceof LastHttpContent last && last.decoderResult().isSuccess()) {
      isReading = false;
      finishExchangeIfComplete();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      table.getMetrics().countHandshake(handshake.isSuccess());
    } else if (event instanceof SslCloseCompletionEvent) {
      closeSocket();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    table.removeConnection(this);
    if (!isHandlerRunning) {
      discardBody();
    }
  }

  /**
   * Phones lose their connections all the time. A waiting or pipelined upload may have arrived
   * whole before a reset, so that only ends its input: the channel reports the end after any failed
   * read.
   */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    logger.debug("A connection failed", error);
    boolean hasUnreadInput =
        decoder.isPaused() && (body != null || decoder.hasBufferedBytes(channel));
    if (!(error instanceof IOException && hasUnreadInput)) {
      closeSocket();
    }
  }

  private void readMessage(HttpObject message) {
    table.markIdle(this);
    if (message instanceof HttpRequest head) {
      startExchange(head);
    }
    Problem violation = RequestSyntax.findViolation(message);
    if (violation != null) {
      // The end of a malformed request is unknown, so its connection cannot be reused.
      isKeepAlive = false;
      if (hasResponse) {
        finishExchangeIfComplete();
        return;
      }
      throw new ApiException(violation);
    }
    if (message instanceof HttpRequest head) {
      readHead(head);
    }
    if (message instanceof HttpContent chunk && body != null) {
      readChunk(chunk.content(), chunk instanceof LastHttpContent);
    }
  }

  private void readChunk(ByteBuf chunk, boolean isLast) {
    BodyBuffer buffer = requireNonNull(body);
    if (unadmittedPrefix != null && !admitUpload(buffer, unadmittedPrefix, chunk, isLast)) {
      return;
    }
    buffer.appendChunk(chunk);
    if (isLast) {
      startHandler(requireNonNull(request), buffer.getBytes());
    } else {
      lease.allowEviction(this::evictConnection, buffer.getLength(), buffer.getMaxLength());
    }
  }

  /**
   * Reserves the whole body, or returns false after adding {@code chunk} to {@code prefix}. Without
   * room even for that, the rest stays in the socket, because its client may have left and would
   * miss a refusal.
   */
  private boolean admitUpload(BodyBuffer buffer, ByteBuf prefix, ByteBuf chunk, boolean isLast) {
    int arrivedBytes = prefix.readableBytes() + chunk.readableBytes();
    boolean isDue = isLast || arrivedBytes >= ADMISSION_PREFIX_BYTES;
    lease.recordWait(
        TimeUnit.MILLISECONDS.toNanos(admissionRetryCount * ADMISSION_INTERVAL_MILLIS));
    if (isDue) {
      ByteBuf start = Unpooled.wrappedBuffer(prefix.nioBuffer(), chunk.nioBuffer());
      minUploadBytes = requireNonNull(request).getRoute().handler().estimateMinBytes(start);
    }
    int byteCount = Math.max(minUploadBytes, isLast ? arrivedBytes : buffer.getMaxLength());
    if (isDue && reserveUpload(byteCount, isLast)) {
      buffer.appendChunk(prefix);
      prefix.release();
      unadmittedPrefix = null;
      return true;
    }
    if (isLast
        && !isStopping
        && arrivedBytes <= MAX_SMALL_BODY_BYTES
        && admissionRetryCount >= MAX_ADMISSION_RETRIES
        && isInputOpen()) {
      // Its client may have lost the network, and then never sees the refusal.
      buffer.appendChunk(prefix);
      buffer.appendChunk(chunk);
      requireNonNull(request).getRoute().handler().keepRefusedUpload(buffer.getBytes());
      throw createOverloadError();
    }
    // A copy, because a short chunk can be a slice of a large buffer.
    unadmittedPrefix =
        (prefix.capacity() == 0 ? channel.alloc().directBuffer() : prefix).writeBytes(chunk);
    if (!isDue) {
      return false;
    }
    // Reading on shows which clients have stalled, and lets a fast one pass them.
    if (!isLast && !isStopping && lease.tryResizePartial(arrivedBytes - ADMISSION_PREFIX_BYTES)) {
      lease.allowEviction(this::evictConnection, arrivedBytes, buffer.getMaxLength());
    } else {
      delayUpload(isLast);
    }
    return false;
  }

  private boolean reserveUpload(int byteCount, boolean isComplete) {
    if (lease.tryResize(byteCount)) {
      return true;
    }
    if (isStopping) {
      requireNonNull(request).getRoute().handler().prepareStop();
      return lease.tryResizeAtStop(byteCount);
    }
    return isComplete && lease.tryResizePartial(byteCount);
  }

  private void delayUpload(boolean isLast) {
    setDelayed(true);
    isAwaitingAdmission = true;
    lease.preventEviction();
    decoder.pauseDecoding();
    getEventLoop()
        .schedule(() -> retryAdmission(isLast), ADMISSION_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    isHandlerRunning = isLast;
  }

  private void setDelayed(boolean isDelayedNow) {
    if (isDelayed != isDelayedNow) {
      isDelayed = isDelayedNow;
      table.getMetrics().delayedUploadCount.addAndGet(isDelayedNow ? 1 : -1);
    }
  }

  /** Keeps an upload that will not complete from delaying a stop. */
  private void closeIfStalled(int previousLength) {
    if (body == null) {
      return;
    }
    int length =
        body.getLength() + (unadmittedPrefix == null ? 0 : unadmittedPrefix.readableBytes());
    if (isDelayed && length == previousLength && !decoder.isPaused()) {
      closeSocket();
      return;
    }
    int nextLength = decoder.isPaused() ? -1 : length;
    getEventLoop()
        .schedule(() -> closeIfStalled(nextLength), STOP_STALL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void retryAdmission(boolean isLast) {
    if (unadmittedPrefix == null) {
      return;
    }
    admissionRetryCount++;
    isAwaitingAdmission = false;
    try {
      readChunk(Unpooled.EMPTY_BUFFER, isLast);
    } catch (RuntimeException e) {
      handleFailure(e);
    }
    if (!isAwaitingAdmission && !isLast) {

      decoder.resumeDecoding(channel);
    }
  }

  private void discardBody() {
    ReferenceCountUtil.release(unadmittedPrefix);
    unadmittedPrefix = null;
    body = null;
    setDelayed(false);
    lease.release();
  }

  private static boolean isUpload(Route route) {
    return route.handler().getWorkClass() == WorkClass.UPLOAD;
  }

  private static ApiException createOverloadError() {
    return new ApiException(ErrorCode.OVERLOADED, "too many requests of this kind are in progress");
  }

  private void startHandler(ServerRequest completeRequest, byte[] bytes) {
    body = null;
    lease.preventEviction();
    // An eviction may have released the lease just now, but a complete body is never discarded.
    if (isUpload(completeRequest.getRoute())) {
      lease.forceResize(Math.max(minUploadBytes, bytes.length));
    } else {
      reserveBytes(bytes.length);
    }
    isHandlerRunning = true;
    if (channel.isOpen()) {
      table.markBusy(this);
    }
    if (bytes.length > MAX_SMALL_BODY_BYTES) {

      largeRequests.execute(() -> runHandler(completeRequest, bytes));
    } else {
      runHandler(completeRequest, bytes);
    }
  }

  private void runHandler(ServerRequest completeRequest, byte[] bytes) {
    try {
      completeRequest.runHandler(bytes);
    } catch (RuntimeException e) {
      handleFailure(e);
    }
    setDelayed(false);
  }

  private void handleFailure(RuntimeException error) {
    isHandlerRunning = false;
    discardBody();
    if (!(error instanceof ApiException refusal)) {
      logger.error("A request handler failed", error);
      closeSocket();
      return;
    }
    writeResponse(
        request == null
            ? ServerResponse.ofProblem(refusal.getProblem())
            : request.getRoute().handler().createRefusal(refusal.getProblem()));
  }

  private void startExchange(HttpRequest head) {
    table.getMetrics().countRequest();
    isReading = true;
    isResponding = true;
    hasResponse = false;
    isHeadRequest = head.method().equals(HttpMethod.HEAD);
    isCrossOrigin = head.headers().contains(HttpHeaderNames.ORIGIN) && router.allowsOtherOrigins();
    isKeepAlive = HttpUtil.isKeepAlive(head);
    version = head.protocolVersion();
  }

  private void readHead(HttpRequest head) {
    boolean isContinueExpected = HttpUtil.is100ContinueExpected(head);
    try {
      request = new ServerRequest(this, head, router);
      Route route = request.getRoute();
      if (hasWriteFailed && !isUpload(route)) {
        throw new ApiException(ErrorCode.INVALID_REQUEST, "the client has disconnected");
      }
      route.handler().checkAccess(request);
      lease = budget.createLease(route.handler().getWorkClass());
      LongConsumer reserver = isUpload(route) ? admittedBytes -> {} : this::reserveBytes;
      body = new BodyBuffer(route, HttpUtil.getContentLength(head, -1L), reserver);
      unadmittedPrefix = isUpload(route) ? Unpooled.EMPTY_BUFFER : null;
      admissionRetryCount = 0;
    } catch (RuntimeException refusal) {
      // Such a client may or may not send its body, so the start of its next request is unknown.
      isKeepAlive = isKeepAlive && !isContinueExpected;
      throw refusal;
    }
    if (isContinueExpected) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void writeResponse(ServerResponse response) {
    hasResponse = true;
    isHandlerRunning = false;
    lease.release();
    if (!channel.isOpen()) {
      return;
    }
    if (response.body().length > MAX_UNRESERVED_RESPONSE_BYTES
        && request != null
        && request.getMethod().equals(HttpMethod.GET.name())
        && !lease.tryResize(response.body().length)) {
      handleFailure(createOverloadError());
      return;
    }
    HttpResponse message =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    response.headers().forEach(message.headers()::add);
    if (isCrossOrigin) {
      CrossOrigin.addHeaders(message.headers());
    }
    message.headers().add(HttpHeaderNames.DATE, DateHeader.formatTime(System.currentTimeMillis()));
    if (response.status() != HttpURLConnection.HTTP_NOT_MODIFIED) {
      message.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length);
    }
    HttpUtil.setKeepAlive(message.headers(), version, isKeepAlive);

    table.markIdle(this);
    ChannelFuture write = writeMessage(message, isHeadRequest ? new byte[0] : response.body());
    if (!write.isDone()) {
      if (lease.tryResize(response.body().length)) {
        lease.allowEviction(this::evictConnection, 0, response.body().length);
      } else {
        drop(DropReason.BUFFER_LIMIT);
      }
    }
    write.addListener(result -> handleWriteResult(result.isSuccess()));
  }

  /** Writes a long body in slices, each of which shows that the client is reading. */
  private ChannelFuture writeMessage(HttpResponse head, byte[] content) {
    if (content.length <= RESPONSE_SLICE_BYTES) {
      return channel.writeAndFlush(
          new DefaultFullHttpResponse(
              head.protocolVersion(),
              head.status(),
              Unpooled.wrappedBuffer(content),
              head.headers(),
              EmptyHttpHeaders.INSTANCE));
    }
    channel.write(head);
    for (int offset = 0; offset < content.length; offset += RESPONSE_SLICE_BYTES) {
      int endOffset = Math.min(content.length, offset + RESPONSE_SLICE_BYTES);
      channel
          .write(
              new DefaultHttpContent(Unpooled.wrappedBuffer(content, offset, endOffset - offset)))
          .addListener(
              result -> {
                if (result.isSuccess() && endOffset < content.length) {
                  lease.allowEviction(this::evictConnection, endOffset, content.length);
                }
              });
    }
    return channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  /** Runs on any thread. */
  private void evictConnection() {
    getEventLoop().execute(() -> drop(DropReason.BUFFER_LIMIT));
  }

  private void handleWriteResult(boolean isWritten) {
    if (!isWritten) {
      hasWriteFailed = true;
    }
    if (isWritten || (isKeepAlive && channel.isOpen())) {
      request = null;
      isResponding = false;
      lease.release();
      finishExchangeIfComplete();
    } else {
      closeSocket();
    }
  }

  private void finishExchangeIfComplete() {
    if (isResponding || isLingering) {
      return;
    }
    if (isKeepAlive) {
      if (!isReading) {
        decoder.resumeDecoding(channel);
      }
    } else if (isReading && isInputOpen()) {
      isLingering = true;
      LingeringClose.start((DuplexChannel) channel);
    } else {
      channel.close();
    }
  }

  /** Bypasses the TLS handler, which would keep the descriptor until the client reads its alert. */
  private void closeSocket() {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }
}
