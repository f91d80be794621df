package org.offpay.app.ui;

import android.content.ClipData;
import android.content.ClipboardManager;
import android.content.Context;
import android.graphics.Bitmap;
import android.graphics.Canvas;
import android.graphics.Color;
import android.graphics.Paint;
import android.graphics.Rect;
import android.view.View;
import android.widget.Toast;
import com.google.zxing.common.BitMatrix;
import java.util.Arrays;
import java.util.List;
import org.offpay.app.R;
import org.offpay.sdk.QrEncoder;

/**
 * Shows QR codes in turn, with a whole number of pixels for each module. A long press copies one.
 */
public final class QrCodeView extends View {
  private static final long ROTATION_INTERVAL_MILLIS = 1_000;
  private static final int MIN_SIZE = 230;

  private final List<String> texts;
  private final Paint paint = new Paint();
  private final Runnable rotation = this::showNextCode;
  private int textIndex;
  private Bitmap modules;

  QrCodeView(Context context, List<String> texts) {
    super(context);
    this.texts = texts;
    modules = createBitmap(texts.get(0));
    paint.setFilterBitmap(false);
    paint.setAntiAlias(false);
    setMinimumHeight(new Widgets(context).toPixels(MIN_SIZE));
    setContentDescription(context.getString(R.string.qr_code));
    setOnLongClickListener(view -> copyText());
  }

  @Override
  protected void onAttachedToWindow() {
    super.onAttachedToWindow();
    if (texts.size() > 1) {
      postDelayed(rotation, ROTATION_INTERVAL_MILLIS);
    }
  }

  @Override
  protected void onDetachedFromWindow() {
    removeCallbacks(rotation);
    super.onDetachedFromWindow();
  }

  @Override
  protected void onMeasure(int widthSpecification, int heightSpecification) {
    setMeasuredDimension(
        MeasureSpec.getSize(widthSpecification),
        resolveSize(getMinimumHeight(), heightSpecification));
  }

  @Override
  protected void onDraw(Canvas canvas) {
    int moduleCount = modules.getWidth();
    int size = Math.max(1, Math.min(getWidth(), getHeight()) / moduleCount) * moduleCount;
    int left = (getWidth() - size) / 2;
    int top = (getHeight() - size) / 2;
    canvas.drawBitmap(modules, null, new Rect(left, top, left + size, top + size), paint);
  }

  private void showNextCode() {
    textIndex = (textIndex + 1) % texts.size();
    modules = createBitmap(texts.get(textIndex));
    invalidate();
    postDelayed(rotation, ROTATION_INTERVAL_MILLIS);
  }

  private boolean copyText() {
    getContext()
        .getSystemService(ClipboardManager.class)
        .setPrimaryClip(ClipData.newPlainText(getContentDescription(), texts.get(textIndex)));
    Toast.makeText(getContext(), R.string.copied, Toast.LENGTH_SHORT).show();
    return true;
  }

  private static Bitmap createBitmap(String text) {
    BitMatrix matrix = QrEncoder.encodeText(text);
    int size = matrix.getWidth();
    int[] colors = new int[size * size];
    Arrays.setAll(
        colors, index -> matrix.get(index % size, index / size) ? Color.BLACK : Color.WHITE);
    return Bitmap.createBitmap(colors, size, size, Bitmap.Config.ARGB_8888);
  }
}
