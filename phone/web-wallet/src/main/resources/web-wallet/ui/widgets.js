/** Templates that several screens share. */

import { html } from "lit-html";
import { FormatError } from "../protocol/bytes.js";
import { WalletError } from "../wallet/wallet-error.js";

/** @typedef {"success" | "pending" | "warning" | "failure" | "neutral"} Severity */

const SYMBOL_PATHS = {
  success: "m5 13 5 5 9-11",
  pending: "M11 4v9l6 4",
  warning: "M12 5v9m0 5v0",
  failure: "m6 6 12 12M18 6 6 18",
  neutral: "M19 12H5m6-6-6 6 6 6",
};

/**
 * @param {string} label
 * @param {() => unknown} onClick
 * @param {"primary" | "secondary" | "link"} kind
 */
export function renderButton(label, onClick, kind = "primary") {
  return html`<button type="button" class=${kind} @click=${onClick}>${label}</button>`;
}

/**
 * An outcome that can be read at arm's length.
 * @param {Severity} severity
 * @param {string} heading
 * @param {string} amount
 * @param {unknown} explanation
 */
export function renderOutcome(severity, heading, amount, explanation) {
  return html`<section class="outcome ${severity}" role="status">
    <svg viewBox="0 0 24 24" aria-hidden="true"><path d=${SYMBOL_PATHS[severity]} /></svg>
    <h2>${heading}</h2>
    <p class="amount">${amount}</p>
    <p>${explanation}</p>
  </section>`;
}

/**
 * @param {Severity} severity
 * @param {string} text
 * @param {() => unknown} [onClick] opens the details
 */
export function renderNotice(severity, text, onClick) {
  return onClick
    ? html`<button type="button" class="notice ${severity}" @click=${onClick}>${text}</button>`
    : html`<p class="notice ${severity}">${text}</p>`;
}

/**
 * A text field that submits on Enter and on paste.
 * @param {string} label
 * @param {(text: string) => unknown} onText
 */
export function renderPasteField(label, onText) {
  const submitText = (/** @type {Event} */ event) => {
    event.preventDefault();
    const form = /** @type {HTMLFormElement} */ (event.currentTarget);
    const text = String(new FormData(form).get("text")).trim();
    form.reset();
    if (text) onText(text);
  };
  const submitPaste = (/** @type {InputEvent} */ event) => {
    if (event.inputType === "insertFromPaste") submitText(event);
  };
  return html`<form @submit=${submitText} @input=${submitPaste}>
    <input
      name="text"
      aria-label=${label}
      placeholder=${label}
      autocomplete="off"
      autocapitalize="off"
    />
  </form>`;
}

/**
 * @param {string} label
 * @param {() => string} getText
 */
export function renderCopyButton(label, getText) {
  const copyText = async (/** @type {Event} */ event) => {
    const { classList } = /** @type {HTMLElement} */ (event.currentTarget);
    await navigator.clipboard.writeText(getText());
    classList.add("copied");
    setTimeout(() => classList.remove("copied"), 1500);
  };
  return html`<button type="button" class="link" @click=${copyText}>${label}</button>`;
}

/** @param {unknown} error */
export function renderError(error) {
  return html`<p class="notice failure" role="alert">${describeError(error)}</p>`;
}

/** @param {unknown} error */
export function describeError(error) {
  if (error instanceof WalletError) return error.message;
  if (error instanceof FormatError) return `This is not a valid offpay code: ${error.message}.`;
  if (error instanceof Error && error.name === "QuotaExceededError") {
    return "The phone's storage is full, so nothing was saved. Free some space and try again.";
  }
  return `Something went wrong. Try again. (${error})`;
}
