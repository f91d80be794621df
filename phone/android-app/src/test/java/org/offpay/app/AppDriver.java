package org.offpay.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.robolectric.Shadows.shadowOf;

import android.content.Intent;
import android.graphics.Bitmap;
import android.graphics.BitmapFactory;
import android.graphics.Canvas;
import android.graphics.Color;
import android.graphics.Rect;
import android.graphics.SurfaceTexture;
import android.hardware.Camera;
import android.os.Looper;
import android.os.SystemClock;
import android.text.Layout;
import android.view.MotionEvent;
import android.view.View;
import android.view.ViewGroup;
import android.widget.ScrollView;
import android.widget.TextView;
import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.offpay.app.screens.MainActivity;
import org.offpay.app.ui.QrCodeView;
import org.offpay.app.ui.ScannerView;
import org.offpay.protocol.peer.PeerMessage;
import org.offpay.protocol.peer.PeerText;
import org.offpay.sdk.QrEncoder;
import org.robolectric.Robolectric;
import org.robolectric.android.controller.ActivityController;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadows.ShadowCamera;

/** Uses the app as a person does: by touches, by what the screen shows, and through the camera. */
@SuppressWarnings("deprecation")
public final class AppDriver {
  private static final Path SCREENSHOT_DIRECTORY = Path.of("target/screenshots");
  private static final int MIN_TOUCH_SIZE_DP = 48;

  final ActivityController<MainActivity> controller;

  AppDriver(Intent intent) {
    controller = Robolectric.buildActivity(MainActivity.class, intent).setup();
  }

  MainActivity getActivity() {
    return controller.get();
  }

  static void waitUntil(Supplier<String> description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + AppTest.TIMEOUT.toNanos();
    while (true) {
      shadowOf(Looper.getMainLooper()).idleFor(Duration.ofMillis(20));
      if (condition.getAsBoolean()) {
        return;
      }
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError("timeout waiting for " + description.get());
      }
      LockSupport.parkNanos(5_000_000);
    }
  }

  static <T> T awaitResult(CompletableFuture<T> result) {
    waitUntil(result::toString, result::isDone);
    return result.join();
  }

  static void advanceTime(Duration duration) {
    shadowOf(Looper.getMainLooper()).idleFor(duration);
  }

  String readScreen() {
    return listViews(TextView.class).map(TextView::getText).collect(Collectors.joining(" | "));
  }

  AppDriver expectTexts(String... texts) {
    waitUntil(
        () -> List.of(texts) + " on the screen: " + readScreen(),
        () -> Stream.of(texts).allMatch(readScreen()::contains));
    return this;
  }

  /** Waits as a person would, and touches the last view whose text starts with {@code label}. */
  AppDriver tapLabel(String label) {
    waitUntil(
        () -> "'" + label + "' on the screen: " + readScreen(), () -> findLabel(label).isPresent());
    advanceTime(Duration.ofMillis(500));
    return tapImmediately(label);
  }

  AppDriver tapImmediately(String label) {
    return pressLabel(label, () -> {});
  }

  /** Runs {@code duringTouch} between the start of the touch and its end. */
  AppDriver pressLabel(String label, Runnable duringTouch) {
    // A refresh may have replaced the views since the last layout.
    if (!findLabel(label).orElseThrow().isLaidOut()) {
      waitUntil(
          () -> "the layout of '" + label + "'", () -> findLabel(label).orElseThrow().isLaidOut());
    }
    View view = findLabel(label).orElseThrow();
    view.requestRectangleOnScreen(new Rect(0, 0, view.getWidth(), view.getHeight()), true);
    int[] origin = new int[2];
    view.getLocationInWindow(origin);
    float x = origin[0] + view.getWidth() / 2f;
    float y = origin[1] + view.getHeight() / 2f;
    sendTouchEvent(MotionEvent.ACTION_DOWN, x, y);
    duringTouch.run();
    sendTouchEvent(MotionEvent.ACTION_UP, x, y);
    advanceTime(Duration.ofMillis(20));
    return this;
  }

  private void sendTouchEvent(int action, float x, float y) {
    long nowMillis = SystemClock.uptimeMillis();
    getActivity().dispatchTouchEvent(MotionEvent.obtain(nowMillis, nowMillis, action, x, y, 0));
  }

  AppDriver typeAmount(String keys) {
    expectTexts("⌫");
    keys.chars().forEach(key -> tapLabel(String.valueOf((char) key)));
    return this;
  }

  AppDriver goBack() {
    getActivity().onBackPressed();
    return this;
  }

  /** Returns the visible part of the QR code, as a PNG file. */
  byte[] captureQrCode() {
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    drawQrCode().compress(Bitmap.CompressFormat.PNG, 100, png);
    return png.toByteArray();
  }

  private Bitmap drawQrCode() {
    waitUntil(
        () -> "a QR code: " + readScreen(),
        () -> listViews(QrCodeView.class).anyMatch(View::isLaidOut));
    Bitmap screen = drawScreen();
    View view = listViews(QrCodeView.class).findFirst().orElseThrow();
    Rect bounds = new Rect();
    view.getGlobalVisibleRect(bounds);
    return Bitmap.createBitmap(screen, bounds.left, bounds.top, bounds.width(), bounds.height());
  }

  /** Returns the QR code, read from the screen's pixels. */
  PeerMessage readQrCode() {
    Bitmap code = drawQrCode();
    int[] pixels = new int[code.getWidth() * code.getHeight()];
    code.getPixels(pixels, 0, code.getWidth(), 0, 0, code.getWidth(), code.getHeight());
    BinaryBitmap image =
        new BinaryBitmap(
            new HybridBinarizer(new RGBLuminanceSource(code.getWidth(), code.getHeight(), pixels)));
    try {
      return PeerText.parseMessage(
          new QRCodeReader().decode(image, Map.of(DecodeHintType.PURE_BARCODE, true)).getText());
    } catch (ReaderException e) {
      throw new AssertionError("the screen's QR code is unreadable", e);
    }
  }

  AppDriver scanMessage(PeerMessage message) {
    return scanText(PeerText.formatMessage(message));
  }

  /** Shows the camera the QR code of {@code text}. */
  AppDriver scanText(String text) {
    BitMatrix modules = QrEncoder.encodeText(text);
    Bitmap picture =
        Bitmap.createBitmap(
            3 * modules.getWidth(), 3 * modules.getHeight(), Bitmap.Config.ARGB_8888);
    for (int y = 0; y < picture.getHeight(); y++) {
      for (int x = 0; x < picture.getWidth(); x++) {
        picture.setPixel(x, y, modules.get(x / 3, y / 3) ? Color.BLACK : Color.WHITE);
      }
    }
    return scanBitmap(picture, 1);
  }

  /** Shows the camera the picture {@code png}, at the height of its frames. */
  AppDriver scanPicture(byte[] png) {
    Bitmap picture = BitmapFactory.decodeByteArray(png, 0, png.length);
    int width = picture.getWidth() * CameraShadow.HEIGHT / picture.getHeight();
    // ZXing misses about 1% of resampled codes at one angle, and a hand never holds that angle.
    return scanBitmap(Bitmap.createScaledBitmap(picture, width, CameraShadow.HEIGHT, true), 4);
  }

  /** Gives the camera up to {@code frameCount} frames, each a quarter turn after the last. */
  private AppDriver scanBitmap(Bitmap picture, int frameCount) {
    waitUntil(
        () -> "the camera: " + readScreen(),
        () -> listViews(ScannerView.class).findAny().isPresent());
    ScannerView scanner = listViews(ScannerView.class).findFirst().orElseThrow();
    scanner.onSurfaceTextureAvailable(
        new SurfaceTexture(0), scanner.getWidth(), scanner.getHeight());
    for (int degrees = 0; degrees < 90 * frameCount; degrees += 90) {
      waitUntil(
          () -> "a request for a frame",
          () -> CameraShadow.callback != null || !scanner.isAttachedToWindow());
      if (!scanner.isAttachedToWindow()) {
        break;
      }
      Camera.PreviewCallback callback = CameraShadow.callback;
      CameraShadow.callback = null;
      callback.onPreviewFrame(createFrame(picture, degrees), null);
    }
    return this;
  }

  private static byte[] createFrame(Bitmap picture, int degrees) {
    Bitmap image =
        Bitmap.createBitmap(CameraShadow.WIDTH, CameraShadow.HEIGHT, Bitmap.Config.ARGB_8888);
    Canvas canvas = new Canvas(image);
    canvas.drawColor(Color.WHITE);
    canvas.rotate(degrees, image.getWidth() / 2f, image.getHeight() / 2f);
    canvas.translate(
        (image.getWidth() - picture.getWidth()) >> 1,
        (image.getHeight() - picture.getHeight()) >> 1);
    canvas.drawBitmap(picture, 0, 0, null);
    int[] pixels = new int[image.getWidth() * image.getHeight()];
    image.getPixels(pixels, 0, image.getWidth(), 0, 0, image.getWidth(), image.getHeight());
    byte[] frame = new byte[pixels.length];
    for (int index = 0; index < frame.length; index++) {
      frame[index] = (byte) (40 + Color.green(pixels[index]) * 2 / 3);
    }
    return frame;
  }

  /** Saves the screen, and checks that no text is cut, and that every button fits a finger. */
  AppDriver checkScreen(String name) throws IOException {
    advanceTime(Duration.ofMillis(50));
    Files.createDirectories(SCREENSHOT_DIRECTORY);
    try (OutputStream output = Files.newOutputStream(SCREENSHOT_DIRECTORY.resolve(name + ".png"))) {
      drawScreen().compress(Bitmap.CompressFormat.PNG, 100, output);
    }
    for (TextView view : listViews(TextView.class).toList()) {
      Layout layout = view.getLayout();
      assertThat(layout.getHeight())
          .as("height of '%s'", view.getText())
          .isLessThanOrEqualTo(view.getHeight());
      assertThat(layout.getLineCount())
          .as("lines of '%s'", view.getText())
          .isLessThanOrEqualTo(view.getMaxLines());
    }
    float density = getActivity().getResources().getDisplayMetrics().density;
    for (View view : listViews(View.class).filter(View::isClickable).toList()) {
      assertThat(Math.min(view.getWidth(), view.getHeight()) / density)
          .as("size of %s", view)
          .isGreaterThanOrEqualTo(MIN_TOUCH_SIZE_DP);
    }
    return this;
  }

  boolean needsScrolling() {
    return listViews(ScrollView.class)
        .anyMatch(view -> view.getChildAt(0).getHeight() > view.getHeight());
  }

  private Bitmap drawScreen() {
    View root = getActivity().getWindow().getDecorView();
    Bitmap bitmap = Bitmap.createBitmap(root.getWidth(), root.getHeight(), Bitmap.Config.ARGB_8888);
    root.draw(new Canvas(bitmap));
    return bitmap;
  }

  private Optional<TextView> findLabel(String label) {
    return listViews(TextView.class)
        .filter(view -> view.getText().toString().startsWith(label))
        .reduce((first, second) -> second);
  }

  private <T extends View> Stream<T> listViews(Class<T> type) {
    return flattenViews(getActivity().getWindow().getDecorView())
        .filter(type::isInstance)
        .map(type::cast);
  }

  private static Stream<View> flattenViews(View view) {
    return view instanceof ViewGroup group
        ? Stream.concat(
            Stream.of(view),
            IntStream.range(0, group.getChildCount())
                .mapToObj(group::getChildAt)
                .flatMap(AppDriver::flattenViews))
        : Stream.of(view);
  }

  /** Exposes the pending request for a frame. */
  @Implements(Camera.class)
  public static class CameraShadow extends ShadowCamera {
    static final int WIDTH = 640;
    static final int HEIGHT = 480;

    static Camera.PreviewCallback callback;

    @Implementation
    @Override
    protected Camera.Parameters getParameters() {
      Camera.Parameters parameters = super.getParameters();
      shadowOf(parameters).addSupportedPreviewSize(WIDTH, HEIGHT);
      return parameters;
    }

    @Implementation
    @Override
    protected void setOneShotPreviewCallback(Camera.PreviewCallback newCallback) {
      callback = newCallback;
    }
  }
}
