package org.offpay.app.ui;

import android.content.Context;
import android.graphics.Matrix;
import android.graphics.SurfaceTexture;
import android.hardware.Camera;
import android.util.Log;
import android.view.TextureView;
import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.PlanarYUVLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.app.OffpayApplication;
import org.offpay.app.R;

/** The camera's picture. It holds the camera only while visible, and reports each new QR code. */
@SuppressWarnings("deprecation") // Camera2 adds nothing for a preview, and old phones emulate it.
public final class ScannerView extends TextureView implements TextureView.SurfaceTextureListener {
  /** Enough for the densest code, and few enough pixels for a slow phone. */
  private static final int PREFERRED_PIXEL_COUNT = 1280 * 960;

  private static final int MIN_SIZE = 160;

  private final Consumer<String> textListener;
  private final Runnable failureListener;
  private @Nullable Camera camera;
  private float pictureAspect = 1;
  private String latestText = "";

  /** Both listeners run on the main thread. */
  public ScannerView(Context context, Consumer<String> textListener, Runnable failureListener) {
    super(context);
    this.textListener = textListener;
    this.failureListener = failureListener;
    setMinimumHeight(new Widgets(context).toPixels(MIN_SIZE));
    setContentDescription(context.getString(R.string.camera_picture));
    setSurfaceTextureListener(this);
  }

  @Override
  protected void onMeasure(int widthSpecification, int heightSpecification) {
    setMeasuredDimension(
        MeasureSpec.getSize(widthSpecification),
        resolveSize(getMinimumHeight(), heightSpecification));
  }

  @Override
  public void onVisibilityAggregated(boolean isVisible) {
    super.onVisibilityAggregated(isVisible);
    if (!isVisible) {
      releaseCamera();
    } else if (getSurfaceTexture() != null) {
      startCamera(getSurfaceTexture());
    }
  }

  @Override
  public void onSurfaceTextureAvailable(SurfaceTexture texture, int width, int height) {
    startCamera(texture);
  }

  @Override
  public void onSurfaceTextureSizeChanged(SurfaceTexture texture, int width, int height) {
    cropPicture();
  }

  @Override
  public boolean onSurfaceTextureDestroyed(SurfaceTexture texture) {
    releaseCamera();
    return true;
  }

  @Override
  public void onSurfaceTextureUpdated(SurfaceTexture texture) {}

  private void startCamera(SurfaceTexture texture) {
    if (camera != null) {
      return;
    }
    try {
      // Android lists the rear camera first.
      camera = Camera.open(0);
      Camera.Size size = configureCamera(camera);
      camera.setPreviewTexture(texture);
      camera.startPreview();
      requestFrame(camera, size);
    } catch (IOException | RuntimeException e) {
      Log.w(OffpayApplication.LOG_TAG, "cannot start the camera", e);
      releaseCamera();
      post(failureListener);
    }
  }

  private Camera.Size configureCamera(Camera opened) {
    Camera.Parameters parameters = opened.getParameters();
    Camera.Size size =
        Collections.min(
            parameters.getSupportedPreviewSizes(),
            Comparator.comparingInt(
                next -> Math.abs(next.width * next.height - PREFERRED_PIXEL_COUNT)));
    parameters.setPreviewSize(size.width, size.height);
    List<String> focusModes = parameters.getSupportedFocusModes();
    Stream.of(
            Camera.Parameters.FOCUS_MODE_CONTINUOUS_PICTURE,
            Camera.Parameters.FOCUS_MODE_CONTINUOUS_VIDEO)
        .filter(focusModes::contains)
        .findFirst()
        .ifPresent(parameters::setFocusMode);
    opened.setParameters(parameters);
    Camera.CameraInfo info = new Camera.CameraInfo();
    Camera.getCameraInfo(0, info);
    boolean isFront = info.facing == Camera.CameraInfo.CAMERA_FACING_FRONT;
    opened.setDisplayOrientation(isFront ? (360 - info.orientation) % 360 : info.orientation);
    pictureAspect =
        info.orientation % 180 == 0
            ? (float) size.width / size.height
            : (float) size.height / size.width;
    cropPicture();
    return size;
  }

  /** Fills the view without distortion. */
  private void cropPicture() {
    float stretch = pictureAspect * Math.max(1, getHeight()) / Math.max(1, getWidth());
    Matrix transform = new Matrix();
    transform.setScale(
        Math.max(1, stretch), Math.max(1, 1 / stretch), getWidth() / 2f, getHeight() / 2f);
    setTransform(transform);
  }

  private void requestFrame(Camera opened, Camera.Size size) {
    opened.setOneShotPreviewCallback(
        (frame, sameCamera) ->
            CompletableFuture.supplyAsync(() -> decodeFrame(frame, size.width, size.height))
                .exceptionally(failure -> "")
                .thenAccept(text -> post(() -> acceptText(opened, size, text))));
  }

  private void acceptText(Camera opened, Camera.Size size, String text) {
    if (!opened.equals(camera)) {
      return;
    }
    requestFrame(opened, size);
    if (!text.isEmpty() && !text.equals(latestText)) {
      latestText = text;
      textListener.accept(text);
    }
  }

  /** Returns an empty text if the frame has no readable code. */
  private static String decodeFrame(byte[] frame, int width, int height) {
    BinaryBitmap image =
        new BinaryBitmap(
            new HybridBinarizer(
                new PlanarYUVLuminanceSource(frame, width, height, 0, 0, width, height, false)));
    try {
      return new QRCodeReader().decode(image, Map.of(DecodeHintType.TRY_HARDER, true)).getText();
    } catch (ReaderException e) {
      return "";
    }
  }

  private void releaseCamera() {
    if (camera != null) {
      camera.release();
      camera = null;
    }
  }
}
