package org.offpay.sdk;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.EncodeHintType;
import com.google.zxing.ReaderException;
import com.google.zxing.WriterException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.QRCodeWriter;
import com.google.zxing.qrcode.decoder.Decoder;
import com.google.zxing.qrcode.detector.Detector;
import com.google.zxing.qrcode.encoder.QRCode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Encodes QR codes that ZXing can scan. Its detector fails on about 5% of noise-free dense codes,
 * and another mask pattern avoids that.
 */
public final class QrEncoder {
  /** The detector samples pixel rows, so its result depends on the image's scale. */
  private static final List<Integer> MODULE_SIZES_PIXELS = List.of(2, 3, 4);

  private QrEncoder() {}

  /**
   * Returns the modules, with the quiet zone, under the first mask pattern that decodes to {@code
   * text}. If none does, it uses the standard's choice, which another scanner may still read.
   */
  public static BitMatrix encodeText(String text) {
    return IntStream.range(0, QRCode.NUM_MASK_PATTERNS)
        .mapToObj(mask -> encodeWithHints(text, Map.of(EncodeHintType.QR_MASK_PATTERN, mask)))
        .filter(
            modules ->
                MODULE_SIZES_PIXELS.stream()
                    .allMatch(size -> decodesToText(scaleModules(modules, size), text)))
        .findFirst()
        .orElseGet(() -> encodeWithHints(text, Map.of()));
  }

  private static BitMatrix encodeWithHints(String text, Map<EncodeHintType, ?> hints) {
    try {
      return new QRCodeWriter().encode(text, BarcodeFormat.QR_CODE, 0, 0, hints);
    } catch (WriterException e) {
      throw new IllegalArgumentException(
          "a message of " + text.length() + " characters does not fit in a QR code", e);
    }
  }

  private static BitMatrix scaleModules(BitMatrix modules, int sizePixels) {
    BitMatrix image = new BitMatrix(modules.getWidth() * sizePixels);
    for (int y = 0; y < modules.getHeight(); y++) {
      for (int x = 0; x < modules.getWidth(); x++) {
        if (modules.get(x, y)) {
          image.setRegion(x * sizePixels, y * sizePixels, sizePixels, sizePixels);
        }
      }
    }
    return image;
  }

  private static boolean decodesToText(BitMatrix image, String expectedText) {
    try {
      return new Decoder()
          .decode(new Detector(image).detect().getBits())
          .getText()
          .equals(expectedText);
    } catch (ReaderException unreadable) {
      return false;
    }
  }
}
