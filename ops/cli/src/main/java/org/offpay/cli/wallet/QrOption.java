package org.offpay.cli.wallet;

import com.google.zxing.common.BitMatrix;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.offpay.protocol.peer.PeerText;
import org.offpay.protocol.peer.RelayBundle;
import org.offpay.sdk.QrBundles;
import org.offpay.sdk.QrEncoder;
import picocli.CommandLine.Option;

/** The {@code --qr} option: a message as a QR code that a phone scans from the terminal. */
final class QrOption {
  /** Indexed by the upper module (1) plus the lower module (2). */
  private static final String HALF_BLOCKS = " ▀▄█";

  private static final String BLACK_ON_WHITE = "\033[30;107m";
  private static final String RESET_COLORS = "\033[0m";

  @Option(names = "--qr", description = "Print the message as a QR code.")
  private boolean enabled;

  String renderMessage(String text) {
    return enabled ? renderQrCode(text) : text;
  }

  /** Returns the text of {@code bundle}, or as many numbered QR codes as it needs. */
  String renderBundle(RelayBundle bundle) {
    if (!enabled) {
      return PeerText.formatMessage(bundle);
    }
    List<RelayBundle> parts = QrBundles.splitBundle(bundle);
    return IntStream.range(0, parts.size())
        .mapToObj(
            index ->
                "Code %d of %d%n%s"
                    .formatted(
                        index + 1,
                        parts.size(),
                        renderQrCode(PeerText.formatMessage(parts.get(index)))))
        .collect(Collectors.joining("\n"));
  }

  static String renderQrCode(String text) {
    BitMatrix modules = QrEncoder.encodeText(text);
    StringBuilder lines = new StringBuilder();
    for (int y = 0; y < modules.getHeight(); y += 2) {
      lines.append(BLACK_ON_WHITE);
      for (int x = 0; x < modules.getWidth(); x++) {
        boolean isLowerDark = y + 1 < modules.getHeight() && modules.get(x, y + 1);
        lines.append(HALF_BLOCKS.charAt((modules.get(x, y) ? 1 : 0) + (isLowerDark ? 2 : 0)));
      }
      lines.append(RESET_COLORS).append('\n');
    }
    return lines.toString();
  }
}
