package org.offpay.cli.wallet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.PeerText;
import picocli.CommandLine.Parameters;

/** A phone-to-phone message, given as an argument or on standard input. */
final class MessageParameter {
  @Parameters(
      arity = "0..1",
      paramLabel = "MESSAGE",
      description = "The text that starts with " + PeerText.PREFIX + " (default: standard input).")
  private @Nullable String text;

  <T extends PeerMessage> T readMessage(Class<T> type) throws IOException {
    String message =
        text != null ? text : new String(System.in.readNBytes(PeerText.MAX_LENGTH + 1), UTF_8);
    return PeerText.parseMessage(message).requireType(type);
  }
}
