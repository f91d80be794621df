import { html } from "lit-html";
import { encodeText } from "qr-codec";
import { renderCopyButton } from "./widgets.js";

const QUIET_ZONE_MODULES = 4;
const MASK_PATTERN_COUNT = 8;
const FRAME_INTERVAL_MILLIS = 1_000;

/**
 * @param {string[]} texts one for each QR code
 * @param {object} options
 * @param {() => string} [options.getCopyText] returns the same content as one message
 * @param {unknown[]} [options.links] buttons beside "Copy as text"
 */
export function renderQrCode(texts, { getCopyText = () => texts.join(), links = [] } = {}) {
  return html`<qr-code .texts=${texts}></qr-code>
    <nav>${links}${renderCopyButton("Copy as text", getCopyText)}</nav>`;
}

/**
 * `<qr-code .texts>` shows its texts in rotation and keeps the screen on. Each round uses the next
 * mask pattern: ZXing cannot locate about 1 in 20 dense codes, and another mask resolves that.
 */
class QrCodeElement extends HTMLElement {
  #canvas = document.createElement("canvas");
  #frameIndex = 0;
  /** @type {string[]} */
  #texts = [];
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #timer;
  /** @type {Promise<WakeLockSentinel | void> | undefined} */
  #wakeLock;

  /** @param {string[]} texts */
  set texts(texts) {
    if (texts.join() === this.#texts.join()) return;
    this.#texts = texts;
    this.#frameIndex = 0;
    this.#drawNextFrame();
  }

  connectedCallback() {
    this.role = "img";
    this.ariaLabel = "QR code";
    this.append(this.#canvas);
    this.#timer = setInterval(() => this.#drawNextFrame(), FRAME_INTERVAL_MILLIS);
    // A phone refuses the lock when its battery is low.
    this.#wakeLock = navigator.wakeLock?.request().catch(console.warn);
  }

  disconnectedCallback() {
    clearInterval(this.#timer);
    void this.#wakeLock?.then((lock) => lock?.release());
  }

  #drawNextFrame() {
    const text = this.#texts[this.#frameIndex % this.#texts.length];
    const context = this.#canvas.getContext("2d");
    if (!text || !context) return;
    const round = Math.floor(this.#frameIndex++ / this.#texts.length);
    const modules = encodeText(text, round % MASK_PATTERN_COUNT);
    const size = Math.sqrt(modules.length);
    this.#canvas.width = this.#canvas.height = size + 2 * QUIET_ZONE_MODULES;
    context.fillStyle = "white";
    context.fillRect(0, 0, this.#canvas.width, this.#canvas.height);
    context.fillStyle = "black";
    context.translate(QUIET_ZONE_MODULES, QUIET_ZONE_MODULES);
    modules.forEach((isDark, index) => {
      if (isDark) context.fillRect(index % size, Math.floor(index / size), 1, 1);
    });
  }
}

customElements.define("qr-code", QrCodeElement);
