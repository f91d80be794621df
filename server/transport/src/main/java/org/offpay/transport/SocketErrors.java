package org.offpay.transport;

import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.channels.UnresolvedAddressException;
import java.util.Objects;
import java.util.regex.Pattern;

/** Describes a network failure for an operator, without class names or system calls. */
public final class SocketErrors {
  /** As in Netty's {@code recvAddress(..) failed with error(-104): Connection reset by peer}. */
  private static final Pattern SYSTEM_CALL = Pattern.compile("^\\w+\\(\\.\\.\\) failed[^:]*: ");

  private SocketErrors() {}

  public static String describeError(Throwable error) {
    if (error instanceof ConnectTimeoutException || error instanceof SocketTimeoutException) {
      return "it does not answer";
    }
    if (error instanceof NoRouteToHostException) {
      return "there is no route to its host";
    }
    if (error instanceof UnknownHostException || error instanceof UnresolvedAddressException) {
      return "its host name does not resolve";
    }
    String message = Objects.toString(error.getMessage(), error.getClass().getSimpleName());
    if (error instanceof ConnectException && message.contains("refused")) {
      return "it is not running, or a firewall refuses the connection";
    }
    return error.getCause() == null
        ? SYSTEM_CALL.matcher(message).replaceFirst("")
        : describeError(error.getCause());
  }
}
