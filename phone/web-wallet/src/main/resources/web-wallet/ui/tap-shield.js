/** The upper bound of the double-tap interval on Android, iOS and Windows by default. */
const DOUBLE_TAP_MILLIS = 500;

/**
 * Keeps the second tap of a double tap off the next screen, where another button may be under the
 * finger. The rest of that screen responds at once.
 */
export class TapShield {
  /**
   * The shield of the latest tap, until its interval ends.
   * @type {HTMLElement | undefined}
   */
  #element;

  constructor() {
    addEventListener("click", (event) => this.#recordTap(event), { capture: true });
  }

  coverLastTap() {
    if (!this.#element) return;
    document.querySelector(".tap-shield")?.remove();
    document.documentElement.append(this.#element);
  }

  /** @param {MouseEvent} tap */
  #recordTap({ clientX, clientY, detail }) {
    const element = Object.assign(document.createElement("div"), { className: "tap-shield" });
    Object.assign(element.style, { left: `${clientX}px`, top: `${clientY}px` });
    // With a listener the shield is a tap target, so touch adjustment does not prefer a button.
    element.addEventListener("click", (event) => event.preventDefault());
    // A click from the keyboard has no position, and its `detail` is 0.
    this.#element = detail ? element : undefined;
    // The interval starts now, because a busy page gets both taps long after their time stamps.
    setTimeout(() => {
      element.remove();
      if (this.#element === element) this.#element = undefined;
    }, DOUBLE_TAP_MILLIS);
  }
}
