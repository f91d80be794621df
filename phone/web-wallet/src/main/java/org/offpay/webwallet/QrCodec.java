package org.offpay.webwallet;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.EncodeHintType;
import com.google.zxing.LuminanceSource;
import com.google.zxing.PlanarYUVLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.WriterException;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import com.google.zxing.qrcode.decoder.ErrorCorrectionLevel;
import com.google.zxing.qrcode.encoder.ByteMatrix;
import com.google.zxing.qrcode.encoder.Encoder;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSExport;
import org.teavm.jso.typedarrays.Int8Array;

/** ZXing's QR encoder and decoder, which TeaVM compiles to the ES module {@code qr-codec}. */
public final class QrCodec {
  private QrCodec() {}

  /**
   * Returns the square matrix of modules in row-major order, 1 for dark.
   *
   * @param maskPattern from 0 to 7
   */
  @JSExport
  public static Int8Array encodeText(String text, int maskPattern) throws WriterException {
    ByteMatrix matrix =
        Encoder.encode(
                text, ErrorCorrectionLevel.L, Map.of(EncodeHintType.QR_MASK_PATTERN, maskPattern))
            .getMatrix();
    int size = matrix.getWidth();
    Int8Array modules = new Int8Array(size * size);
    for (int row = 0; row < size; row++) {
      modules.set(matrix.getArray()[row], row * size);
    }
    return modules;
  }

  /** Returns the text of a QR code in an image of one byte a pixel, or null if none is readable. */
  @JSExport
  public static @Nullable String decodeImage(Int8Array luminances, int width, int height) {
    LuminanceSource source =
        new PlanarYUVLuminanceSource(
            luminances.copyToJavaArray(), width, height, 0, 0, width, height, false);
    try {
      return new QRCodeReader()
          .decode(
              new BinaryBitmap(new HybridBinarizer(source)),
              Map.of(DecodeHintType.TRY_HARDER, true))
          .getText();
    } catch (ReaderException e) {
      return null;
    }
  }
}
