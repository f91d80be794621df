import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.decoder.Decoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Prints the text of each QR code that `wallet relay export --qr` wrote to standard input. */
public class DecodeQrCodes {
  private static final int QUIET_ZONE = 4;

  public static void main(String[] arguments) throws Exception {
    String input = new String(System.in.readAllBytes(), StandardCharsets.UTF_8);
    for (String code : input.replaceAll("\033\\[[0-9;]*m", "").split("Code \\d+ of \\d+\n")) {
      List<String> lines = code.lines().filter(line -> !line.isEmpty()).toList();
      if (lines.isEmpty()) continue;
      BitMatrix modules = new BitMatrix(lines.get(0).length() - 2 * QUIET_ZONE);
      for (int y = 0; y < modules.getHeight(); y++) {
        for (int x = 0; x < modules.getWidth(); x++) {
          int bits = " \u2580\u2584\u2588".indexOf(lines.get((y + QUIET_ZONE) / 2).charAt(x + QUIET_ZONE));
          if ((bits >> (y % 2) & 1) != 0) modules.set(x, y);
        }
      }
      System.out.println(new Decoder().decode(modules).getText());
    }
  }
}
