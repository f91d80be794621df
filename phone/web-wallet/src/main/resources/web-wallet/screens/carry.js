/** Handing packets and verdicts to another phone. Users know them as payments and receipts. */

import { html } from "lit-html";
import { RELAY_BUNDLE } from "../protocol/messages.js";
import { formatMessage } from "../protocol/peer-text.js";
import { renderQrCode } from "../ui/qr-code.js";
import { formatCount } from "../ui/text.js";
import { renderButton } from "../ui/widgets.js";
import { createBundle, createQrBundles } from "../wallet/bundles.js";
import { listPackets, listVerdicts, MAX_CARRIED_COUNT } from "../wallet/relay.js";

/** @import { App } from "../ui/app.js" */

/** @param {App} app */
export async function renderCarry(app) {
  /** @type {(kind: "packets" | "verdicts", count: number, noun: string, hint: string) => unknown} */
  const renderCard = (kind, count, noun, hint) =>
    html`<section class="card">
      <p class="count">${formatCount(count, noun)}</p>
      <p class="hint">${hint}</p>
      ${count > 0 ? renderButton(`Show ${noun}s`, () => app.openRoute({ screen: "handOver", kind }), "secondary") : ""}
    </section>`;
  const content = html`
    <p>
      Any phone can take payments to the bank and bring receipts back. It sees no names or amounts.
    </p>
    ${renderCard("packets", (await listPackets(app.store)).length, "payment", "Waiting to reach the bank")}
    ${renderCard("verdicts", (await listVerdicts(app.store)).length, "receipt", "From the bank, for phones without signal")}
  `;
  const actions = renderButton("Scan another phone", () => app.openRoute({ screen: "scan" }));
  return { title: "Carry", content, actions };
}

/**
 * @param {App} app
 * @param {"packets" | "verdicts"} kind
 */
export async function renderHandOver(app, kind) {
  const { keys } = await app.store.requireSetting("bank");
  const items =
    kind === "packets"
      ? {
          packets: (await listPackets(app.store)).slice(0, MAX_CARRIED_COUNT),
          verdicts: [],
          revocations: [],
        }
      : { packets: [], verdicts: await listVerdicts(app.store), revocations: keys.revocations };
  if (items[kind].length === 0) return renderCarry(app);
  const texts = createQrBundles(keys, items).map((bundle) => formatMessage(RELAY_BUNDLE, bundle));
  const content = html`
    <section class="centered">
      <h2>${formatCount(items[kind].length, kind === "packets" ? "payment" : "receipt")}</h2>
      <p>Hold still until the other phone says “${formatCount(texts.length, "code")} read”.</p>
      ${renderQrCode(texts, { getCopyText: () => formatMessage(RELAY_BUNDLE, createBundle(keys, items)) })}
    </section>
  `;
  return { title: "Carry", content, actions: renderButton("Done", () => app.openHome()) };
}
