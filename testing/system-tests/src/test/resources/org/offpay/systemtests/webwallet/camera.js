// Replaces the camera with a video of the last image passed to setCameraImage. The image is rotated,
// blurred and low in contrast, as a hand-held phone would see it.
if (isSecureContext) {
  /** @type {ImageBitmap | undefined} */
  let image;

  /** @param {CanvasRenderingContext2D} context */
  const drawFrame = (context) => {
    const { width, height } = context.canvas;
    context.reset();
    context.fillStyle = "#999";
    context.fillRect(0, 0, width, height);
    if (!image) return;
    const size = 0.8 * height;
    context.filter = "blur(0.8px) contrast(0.6)";
    context.translate(width / 2, height / 2);
    context.rotate(0.07);
    const scale = size / Math.min(image.width, image.height);
    context.scale(scale, scale);
    context.drawImage(image, -image.width / 2, -image.height / 2);
  };

  const startStream = () => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 1280, height: 720 });
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    const stream = canvas.captureStream();
    const timer = setInterval(
      () => (stream.active ? drawFrame(context) : clearInterval(timer)),
      200,
    );
    return stream;
  };

  MediaDevices.prototype.getUserMedia = async () => {
    image = undefined;
    return startStream();
  };

  Object.assign(window, {
    /** WebKitGTK repeats the first frame of a canvas stream, so each image needs a new stream. */
    async restartCamera() {
      const video = document.querySelector("video");
      if (!(video?.srcObject instanceof MediaStream)) return;
      video.srcObject.getTracks().forEach((track) => track.stop());
      video.srcObject = startStream();
      await video.play();
      await new Promise((resolve) => setTimeout(resolve, 1000));
    },

    /**
     * @param {string} base64Png
     * @param {[x: number, y: number, width: number, height: number]} [region] all by default
     */
    async setCameraImage(base64Png, region) {
      const bytes = Uint8Array.from(atob(base64Png), (character) => character.charCodeAt(0));
      const file = new Blob([bytes]);
      image = await (region ? createImageBitmap(file, ...region) : createImageBitmap(file));
    },
  });
}
