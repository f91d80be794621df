const FIRST_BATCH_SIZE = 8;
/** 20 kB of packets or 60 kB of statement, which a weak signal carries before the timeout. */
const MAX_BATCH_SIZE = 64;

/** Batches start small and double, so a connection that is cut early still carries some items. */
export function* generateBatchSizes() {
  for (let size = FIRST_BATCH_SIZE; ; size = Math.min(2 * size, MAX_BATCH_SIZE)) yield size;
}
