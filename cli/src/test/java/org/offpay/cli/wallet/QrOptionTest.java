package org.offpay.cli.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QrOptionTest {
  @Test
  void renderQrCode_textAsLongAsAReply_decodesToSameText() throws ReaderException {
    String text = "OFFPAY:" + "AEB7Q2".repeat(204);
    List<String> lines =
        QrOption.renderQrCode(text).replaceAll("\033\\[[0-9;]*m", "").lines().toList();
    int size = lines.get(0).length();
    int[] pixels = new int[size * size];
    for (int index = 0; index < pixels.length; index++) {
      int y = index / size;
      String darkCharacters = y % 2 == 0 ? "▀█" : "▄█";
      pixels[index] = darkCharacters.indexOf(lines.get(y / 2).charAt(index % size)) < 0 ? -1 : 0;
    }
    BinaryBitmap image =
        new BinaryBitmap(new HybridBinarizer(new RGBLuminanceSource(size, size, pixels)));

    assertThat(
            new QRCodeReader().decode(image, Map.of(DecodeHintType.PURE_BARCODE, true)).getText())
        .isEqualTo(text);
  }

  @Test
  void renderQrCode_overCapacity_namesLength() {
    assertThatThrownBy(() -> QrOption.renderQrCode("A".repeat(5_000)))
        .hasMessageContaining("5000 characters");
  }
}
