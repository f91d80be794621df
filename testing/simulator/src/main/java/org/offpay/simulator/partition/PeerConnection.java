package org.offpay.simulator.partition;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection to another partition, multiplexed into channels. The two ends of a channel
 * alternate, so each channel has at most one unread message, and the sender's bound on its open
 * events bounds their number.
 */
public final class PeerConnection implements Closeable {
  private static final int MAX_MESSAGE_LENGTH = 16 << 20;
  private static final long RECEIVE_TIMEOUT_MINUTES = 30;

  private final String peerName;
  private final Socket socket;
  private final DataOutputStream output;
  private final Map<Long, CompletableFuture<byte[]>> messagesByChannel = new HashMap<>();
  private final Executor flushExecutor;
  private boolean isFlushScheduled;
  private @Nullable IOException failure;

  PeerConnection(String peerName, Socket socket, Executor flushExecutor) throws IOException {
    this.peerName = peerName;
    this.socket = socket;
    this.flushExecutor = flushExecutor;
    socket.setSoTimeout(0);
    socket.setTcpNoDelay(true);
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
    Thread reader = new Thread(this::readMessages, "reader of " + peerName);
    reader.setDaemon(true);
    reader.start();
  }

  /** Buffers a message. The flush runs later, so that the messages of several events share it. */
  public void sendMessage(long channel, byte[] message) {
    synchronized (output) {
      try {
        output.writeLong(channel);
        output.writeInt(message.length);
        output.write(message);
      } catch (IOException e) {
        throw new UncheckedIOException(failChannels(e));
      }
      if (!isFlushScheduled) {
        isFlushScheduled = true;
        flushExecutor.execute(this::flushMessages);
      }
    }
  }

  /** Returns the next message of {@code channel}. The future completes on the reader thread. */
  public synchronized CompletableFuture<byte[]> receiveMessage(long channel) {
    CompletableFuture<byte[]> message = matchMessage(channel);
    if (failure != null) {
      message.completeExceptionally(failure);
    }
    return message
        .orTimeout(RECEIVE_TIMEOUT_MINUTES, TimeUnit.MINUTES)
        .exceptionallyCompose(
            error ->
                CompletableFuture.failedFuture(
                    error instanceof TimeoutException
                        ? new IOException(
                            peerName + " did not answer within " + RECEIVE_TIMEOUT_MINUTES + " min")
                        : error));
  }

  @Override
  public void close() throws IOException {
    flushMessages();
    socket.close();
  }

  private void flushMessages() {
    synchronized (output) {
      isFlushScheduled = false;
      try {
        output.flush();
      } catch (IOException e) {
        failChannels(e);
      }
    }
  }

  /** The first of receiver and reader to ask creates the future, and the second removes it. */
  private synchronized CompletableFuture<byte[]> matchMessage(long channel) {
    CompletableFuture<byte[]> message = messagesByChannel.remove(channel);
    if (message == null) {
      message = new CompletableFuture<>();
      messagesByChannel.put(channel, message);
    }
    return message;
  }

  private void readMessages() {
    try {
      DataInputStream input =
          new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
      while (true) {
        long channel = input.readLong();
        int length = input.readInt();
        if (length < 0 || length > MAX_MESSAGE_LENGTH) {
          throw new IOException("message length " + length + " is out of range");
        }
        byte[] message = new byte[length];
        input.readFully(message);
        matchMessage(channel).complete(message);
      }
    } catch (IOException e) {
      failChannels(e);
    }
  }

  private synchronized IOException failChannels(IOException cause) {
    IOException error = new IOException("lost the connection to " + peerName, cause);
    failure = error;
    List.copyOf(messagesByChannel.values())
        .forEach(message -> message.completeExceptionally(error));
    return error;
  }
}
