import { decodeImage } from "qr-codec";

const SCAN_INTERVAL_MILLIS = 80;
const MAX_IMAGE_SIZE_PIXELS = 1080;

/** `<qr-scanner .onText>` shows the rear camera, and reports each distinct QR code once. */
class QrScannerElement extends HTMLElement {
  /** @type {((text: string) => Promise<void>) | undefined} */
  onText;

  #video = Object.assign(document.createElement("video"), {
    autoplay: true,
    muted: true,
    playsInline: true,
  });
  #canvas = document.createElement("canvas");
  /** The platform's detector, where there is one, is tried before ZXing. */
  #detector = window.BarcodeDetector && new window.BarcodeDetector({ formats: ["qr_code"] });

  async connectedCallback() {
    const stream = await this.#openCamera();
    if (!stream) return;
    try {
      this.#video.srcObject = stream;
      this.append(this.#video);
      await this.#scanWhileConnected();
    } finally {
      stream.getTracks().forEach((track) => track.stop());
    }
  }

  async #openCamera() {
    try {
      return await navigator.mediaDevices.getUserMedia({
        video: { facingMode: "environment", width: 1920, height: 1080 },
      });
    } catch (error) {
      this.textContent =
        error instanceof Error && error.name === "NotAllowedError"
          ? "The camera is blocked. Allow it in the browser's settings, or paste the code below."
          : "No camera is available. Paste the code below.";
      return undefined;
    }
  }

  async #scanWhileConnected() {
    const reportedTexts = new Set();
    while (this.isConnected) {
      const hasFrame = this.#video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA;
      const text = hasFrame && (await this.#decodeFrame());
      if (text && this.isConnected && !reportedTexts.has(text)) {
        reportedTexts.add(text);
        await this.onText?.(text);
      }
      await new Promise((resolve) => setTimeout(resolve, SCAN_INTERVAL_MILLIS));
    }
  }

  /** Decodes the central square of the frame, which is the part that the element shows. */
  async #decodeFrame() {
    const { videoWidth: width, videoHeight: height } = this.#video;
    const side = Math.min(width, height);
    const size = Math.min(side, MAX_IMAGE_SIZE_PIXELS);
    this.#canvas.width = this.#canvas.height = size;
    const context = this.#canvas.getContext("2d", { willReadFrequently: true });
    if (!context) return null;
    context.drawImage(
      this.#video,
      (width - side) / 2,
      (height - side) / 2,
      side,
      side,
      0,
      0,
      size,
      size,
    );
    const image = context.getImageData(0, 0, size, size);
    const [detected] = (await this.#detector?.detect(image).catch(() => undefined)) ?? [];
    return detected?.rawValue ?? decodeImage(extractGreenChannel(image), size, size);
  }
}

/** @param {ImageData} image */
function extractGreenChannel({ data }) {
  const luminances = new Int8Array(data.length / 4);
  for (let index = 0; index < luminances.length; index++) {
    luminances[index] = data[4 * index + 1] ?? 0;
  }
  return luminances;
}

customElements.define("qr-scanner", QrScannerElement);
