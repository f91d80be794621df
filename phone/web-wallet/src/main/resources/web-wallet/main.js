import { render } from "lit-html";
import { renderRoute } from "./screens/routes.js";
import { App } from "./ui/app.js";
import { Installation } from "./ui/installation.js";
import { renderError } from "./ui/widgets.js";
import { parseEnrolmentLink } from "./screens/enrolment.js";
import { Store } from "./wallet/store.js";
import { WalletError } from "./wallet/wallet-error.js";

const DATABASE_NAME = "offpay-wallet";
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
    await crypto.subtle.generateKey("Ed25519", false, ["sign"]);
    await crypto.subtle.generateKey("X25519", false, ["deriveBits"]);
  } catch (cause) {
    throw new WalletError("This browser is too old to verify payments. Update it.", { cause });
  }
}
