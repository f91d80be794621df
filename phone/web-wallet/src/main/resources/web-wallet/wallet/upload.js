import { generateBatchSizes } from "./batch-sizes.js";
import { uploadPackets } from "./gateway.js";
import { EMPTY_BUNDLE, importBundle, listPackets } from "./relay.js";

/**
 * Uploads each own and carried packet once, and stores the verdicts of each batch as they arrive.
 * @param {import("./store.js").Store} store
 * @param {() => void} onProgress
 */
export async function uploadAllPackets(store, onProgress = () => {}) {
  const packets = await listPackets(store);
  let hasNewPackets = false;
  for (const size of generateBatchSizes()) {
    if (packets.length === 0) break;
    const verdicts = await uploadPackets(packets.splice(0, size));
    const counts = await importBundle(
      store,
      { ...EMPTY_BUNDLE, verdicts },
      { isFromGateway: true },
    );
    hasNewPackets ||= counts.resealedCount > 0;
    if (counts.verdictCount > 0) onProgress();
  }
  if (hasNewPackets) await uploadAllPackets(store, onProgress);
}
