package org.offpay.gateway.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;

/** Collects the body of one request. Its memory grows with the bytes that have arrived. */
final class BodyBuffer {
  private final Route route;
  private final LongConsumer reserver;
  private final int maxLength;
  private byte[] bytes = new byte[0];
  private int length;

  /**
   * @param declaredLength -1 for a chunked body
   * @param reserver charges a capacity to the byte budget, or throws an {@link ApiException}
   */
  BodyBuffer(Route route, long declaredLength, LongConsumer reserver) {
    this.route = route;
    this.reserver = reserver;
    checkLength(declaredLength);
    maxLength = declaredLength < 0 ? route.maxBodyBytes() : (int) declaredLength;
  }

  /** Throws an {@link ApiException} if the route's limit or the byte budget is exceeded. */
  void appendChunk(ByteBuf chunk) {
    int newLength = length + chunk.readableBytes();
    checkLength(newLength);
    if (newLength > bytes.length) {
      int capacity = Math.min(maxLength, 2 * newLength);
      reserver.accept(capacity);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    chunk.readBytes(bytes, length, newLength - length);
    length = newLength;
  }

  int getLength() {
    return length;
  }

  int getMaxLength() {
    return maxLength;
  }

  byte[] getBytes() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }

  private void checkLength(long byteCount) {
    if (byteCount > route.maxBodyBytes()) {
      throw new ApiException(
          ErrorCode.REQUEST_TOO_LARGE,
          "the body of %s is limited to %d bytes, but has at least %d"
              .formatted(route, route.maxBodyBytes(), byteCount));
    }
  }
}
