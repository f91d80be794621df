/** The upper bound of the double-tap interval on Android, iOS and Windows by default. */
const DOUBLE_TAP_MILLIS = 500;

/**
 * Keeps the second tap of a double tap off the next screen, where another button may be under the
 * finger. The rest of that screen responds at once.
 */
export class TapShield {
  #element = Object.assign(document.createElement("div"), { className: "tap-shield" });
  /** @type {MouseEvent | undefined} */
  #lastTap;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #removalTimer;

  constructor() {
    // With a listener the shield is a tap target, so touch adjustment does not prefer a button.
    this.#element.addEventListener("click", (event) => event.preventDefault());
    addEventListener("click", (event) => (this.#lastTap = event), { capture: true });
  }

  coverLastTap() {
    // A click from the keyboard has no position, and its `detail` is 0.
    if (!this.#lastTap?.detail) return;
    const { clientX, clientY, timeStamp } = this.#lastTap;
    Object.assign(this.#element.style, { left: `${clientX}px`, top: `${clientY}px` });
    document.documentElement.append(this.#element);
    clearTimeout(this.#removalTimer);
    const remainingMillis = timeStamp + DOUBLE_TAP_MILLIS - performance.now();
    this.#removalTimer = setTimeout(() => this.#element.remove(), remainingMillis);
  }
}
