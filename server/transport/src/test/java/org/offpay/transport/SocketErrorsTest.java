package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import org.junit.jupiter.api.Test;

class SocketErrorsTest {
  @Test
  void describeError_nativeOrWrappedError_namesOnlyTheCause() {
    Throwable refusal =
        new ConnectException("finishConnect(..) failed with error(-111): Connection refused");
    Throwable reset =
        new IOException("recvAddress(..) failed with error(-104): Connection reset by peer");

    assertThat(SocketErrors.describeError(new IOException("wrapper", refusal)))
        .startsWith("it is not running");
    assertThat(SocketErrors.describeError(reset)).isEqualTo("Connection reset by peer");
  }
}
