import { html, nothing } from "./lit-html.js";

const SHORT_ID_LENGTH = 16;

/** @type {(walletId: string, name?: string) => unknown} */
export function renderWalletLink(walletId, name) {
  return html`<a href="#wallet=id:${walletId}"
    >${name ? html`<bdi>${name}</bdi> ` : nothing}<code class=${name ? "note" : ""}
      >${walletId}</code
    ></a
  >`;
}

/** @type {(walletId: string, paymentId: string) => unknown} */
export function renderPaymentLink(walletId, paymentId) {
  return html`<a href="#wallet=id:${walletId}&payment=${paymentId}"
    ><code>${paymentId.slice(0, SHORT_ID_LENGTH)}…</code></a
  >`;
}
