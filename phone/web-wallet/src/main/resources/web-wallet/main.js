import { render } from "lit-html";
import { decodeHex } from "./protocol/bytes.js";
import { derivePublicKey } from "./protocol/hpke.js";
import { renderRoute } from "./screens/routes.js";
import { App } from "./ui/app.js";
import { Installation } from "./ui/installation.js";
import { renderError } from "./ui/widgets.js";
import { parseEnrolmentLink } from "./screens/enrolment.js";
import { Store } from "./wallet/store.js";
import { WalletError } from "./wallet/wallet-error.js";

const DATABASE_NAME = "offpay-wallet";
const ED25519_BASE_POINT = decodeHex(`58${"66".repeat(31)}`);
/** Screens depend on the time: money expires, and results and figures grow old. */
const RENDER_INTERVAL_MILLIS = 15_000;

startApp().catch((error) => render(renderError(error), document.body));

async function startApp() {
  await checkBrowser();
  const otherTabs = new BroadcastChannel(DATABASE_NAME);
  const store = await Store.open(DATABASE_NAME, () => {
    otherTabs.postMessage(null);
    app.requestRender();
  });
  const app = new App(store, new Installation(() => app.requestRender()), renderRoute);
  otherTabs.addEventListener("message", () => app.requestRender());

  const resumeApp = () => {
    if (document.visibilityState === "visible") app.sync.requestSync();
    app.requestRender();
  };
  for (const type of ["online", "offline", "visibilitychange"]) addEventListener(type, resumeApp);
  addEventListener("hashchange", () => openEnrolmentLink(app));
  setInterval(() => app.requestRender(), RENDER_INTERVAL_MILLIS);
  openEnrolmentLink(app);
  resumeApp();
}

/** @param {App} app */
function openEnrolmentLink(app) {
  // Only enrolment links have a fragment, so any other is a damaged one.
  if (!location.href.includes("#")) return;
  const code = parseEnrolmentLink(location.href) ?? "";
  // The code is a secret, so it leaves the address bar.
  history.replaceState(null, "", location.pathname);
  app.openRoute({ screen: "enrolment", code });
  // If the bank has replaced this wallet's key, the link is a new one.
  app.sync.requestSync();
}

async function checkBrowser() {
  if (!isSecureContext) throw new WalletError("Open this wallet through an https address.");
  try {
    // Not generateKey, which in WebKitGTK fails for about 1 in 200 keys of these curves.
    await crypto.subtle.importKey("raw", ED25519_BASE_POINT, "Ed25519", false, ["verify"]);
    await derivePublicKey(new Uint8Array(32));
  } catch (cause) {
    throw new WalletError("This browser is too old to verify payments. Update it.", { cause });
  }
}
