// Keeps one complete release of the app for use without signal. A new release is downloaded in the
// background, and takes over when a page asks for it or every tab of the old one has closed.

const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));

/**
 * The gateway replaces the placeholder, so this script changes whenever any file does.
 * @type {{ digest: string, digests_by_path: Record<string, string> }}
 */
const RELEASE = JSON.parse(`@RELEASE@`);
const CACHE_PREFIX = "offpay-wallet/";
const CACHE_NAME = CACHE_PREFIX + RELEASE.digest;
const DOWNLOAD_TIMEOUT_MILLIS = 120_000;

worker.addEventListener("install", (event) => event.waitUntil(downloadRelease()));
worker.addEventListener("activate", (event) => event.waitUntil(activateRelease()));
worker.addEventListener("message", (event) => event.waitUntil(worker.skipWaiting()));
worker.addEventListener("fetch", (event) => {
  if (event.request.url.startsWith(worker.registration.scope)) {
    event.respondWith(fetchFromCache(event.request));
  }
});

/**
 * Keeps each file that arrives, so that the next attempt continues an interrupted download. The
 * digests fail the download if gateways of two releases answer during an upgrade.
 */
async function downloadRelease() {
  const cache = await caches.open(CACHE_NAME);
  const downloads = Object.entries(RELEASE.digests_by_path).map(async ([path, integrity]) => {
    const signal = AbortSignal.timeout(DOWNLOAD_TIMEOUT_MILLIS);
    const request = new Request(`./${path}`, { integrity, signal });
    if (!(await cache.match(request, { ignoreVary: true }))) await cache.add(request);
  });
  // The first rejection would end the worker, and the other downloads with it.
  await Promise.allSettled(downloads);
  await Promise.all(downloads);
}

async function activateRelease() {
  for (const name of await caches.keys()) {
    if (name.startsWith(CACHE_PREFIX) && name !== CACHE_NAME) await caches.delete(name);
  }
  await worker.clients.claim();
}

/** @param {Request} request */
async function fetchFromCache(request) {
  const options = { cacheName: CACHE_NAME, ignoreSearch: true, ignoreVary: true };
  return (await caches.match(request, options)) ?? fetch(request);
}
