package org.offpay.cli.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.WriterException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import com.google.zxing.qrcode.QRCodeWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QrOptionTest {
  private static final int REPLY_CHARACTER_COUNT = 1_223;
  private static final int TEXT_COUNT = 100;

  /** The encoder itself checks a size of 4 pixels, but not one of 5. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void renderQrCode_textsAsLongAsAReply_allScanUnlikeWithDefaultMask(int moduleSizePixels)
      throws WriterException {
    Random random = new Random(1);
    int defaultMaskFailureCount = 0;
    for (int index = 0; index < TEXT_COUNT; index++) {
      String text = generateText(random);
      BitMatrix defaultModules = new QRCodeWriter().encode(text, BarcodeFormat.QR_CODE, 0, 0);
      defaultMaskFailureCount += scanModules(defaultModules, moduleSizePixels).isEmpty() ? 1 : 0;

      assertThat(scanModules(parseModules(QrOption.renderQrCode(text)), moduleSizePixels))
          .as("text %d", index)
          .contains(text);
    }
    assertThat(defaultMaskFailureCount).isPositive();
  }

  @Test
  void renderQrCode_overCapacity_namesLength() {
    assertThatThrownBy(() -> QrOption.renderQrCode("A".repeat(5_000)))
        .hasMessageContaining("5000 characters");
  }

  private static String generateText(Random random) {
    StringBuilder text = new StringBuilder("OFFPAY:");
    random
        .ints(REPLY_CHARACTER_COUNT, 0, 32)
        .forEach(digit -> text.append("ABCDEFGHIJKLMNOPQRSTUVWXYZ234567".charAt(digit)));
    return text.toString();
  }

  private static BitMatrix parseModules(String terminalOutput) {
    List<String> lines = terminalOutput.replaceAll("\033\\[[0-9;]*m", "").lines().toList();
    int size = lines.get(0).length();
    boolean[][] modules = new boolean[size][size];
    for (int y = 0; y < size; y++) {
      String darkCharacters = y % 2 == 0 ? "▀█" : "▄█";
      for (int x = 0; x < size; x++) {
        modules[y][x] = darkCharacters.indexOf(lines.get(y / 2).charAt(x)) >= 0;
      }
    }
    return BitMatrix.parse(modules);
  }

  /** Locates and decodes the code in a noise-free image, with the web wallet's hints. */
  private static Optional<String> scanModules(BitMatrix modules, int moduleSizePixels) {
    int size = modules.getWidth() * moduleSizePixels;
    int[] pixels = new int[size * size];
    Arrays.setAll(
        pixels,
        index ->
            modules.get(index % size / moduleSizePixels, index / size / moduleSizePixels) ? 0 : -1);
    BinaryBitmap image =
        new BinaryBitmap(new HybridBinarizer(new RGBLuminanceSource(size, size, pixels)));
    try {
      return Optional.of(
          new QRCodeReader().decode(image, Map.of(DecodeHintType.TRY_HARDER, true)).getText());
    } catch (ReaderException unreadable) {
      return Optional.empty();
    }
  }
}
