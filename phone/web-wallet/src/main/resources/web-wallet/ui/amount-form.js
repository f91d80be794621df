import { html } from "lit-html";
import { parseAmount } from "../wallet/money.js";

/** @import { App } from "./app.js" */

const MAX_INPUT_LENGTH = 12;
const DECIMAL_MARK = (1.5).toLocaleString().includes(",") ? "," : ".";
const BACKSPACE = "⌫";

/**
 * A large keypad. Its field also takes a hardware keyboard.
 * @param {App} app
 * @param {string} submitLabel
 * @param {(amount: number) => Promise<import("../screens/routes.js").Route | void>} onAmount
 */
export async function renderAmountForm(app, submitLabel, onAmount) {
  const { currency } = await app.store.requireSetting("bank");
  const submitAmount = (/** @type {Event} */ event) => {
    event.preventDefault();
    void app.runAction(() => onAmount(parseAmount(currency, getInput().value)));
  };
  const keys = [..."123456789", currency.minorUnitDigits > 0 ? DECIMAL_MARK : "00", "0", BACKSPACE];
  const renderKey = (/** @type {string} */ key) =>
    html`<button
      type="button"
      aria-label=${key === BACKSPACE ? "Delete" : key}
      @click=${() => pressKey(key, currency.minorUnitDigits)}
    >
      ${key}
    </button>`;
  return html`<form class="amount-form" @submit=${submitAmount}>
    <label for="amount">Amount in ${currency.code}</label>
    <input
      id="amount"
      class="amount"
      inputmode="none"
      placeholder="0"
      autocomplete="off"
      autofocus
    />
    <div class="keypad">${keys.map(renderKey)}</div>
    <button class="primary">${submitLabel}</button>
  </form>`;
}

function getInput() {
  return /** @type {HTMLInputElement} */ (document.getElementById("amount"));
}

/**
 * @param {string} key
 * @param {number} minorUnitDigits
 */
function pressKey(key, minorUnitDigits) {
  const input = getInput();
  const text = key === BACKSPACE ? input.value.slice(0, -1) : input.value + key;
  const pattern = new RegExp(`^\\d*([.,]\\d{0,${minorUnitDigits}})?$`);
  if (key === BACKSPACE || (pattern.test(text) && text.length <= MAX_INPUT_LENGTH)) {
    input.value = text;
  }
}
