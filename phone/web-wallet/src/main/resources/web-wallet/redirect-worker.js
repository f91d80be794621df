// The app's own service worker has the scope "/wallet/", which does not include "/wallet". This one
// repeats the gateway's redirect from that address without signal.

{
  const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));
  worker.addEventListener("fetch", (event) => {
    const url = new URL(event.request.url);
    if (url.origin + url.pathname === worker.registration.scope) {
      event.respondWith(Response.redirect(`${worker.registration.scope}/`));
    }
  });
}
