/** Times and counts as text. */

/** @param {number} timeMillis */
export function formatTime(timeMillis) {
  return new Date(timeMillis).toLocaleString(undefined, {
    month: "short",
    day: "numeric",
    hour: "numeric",
    minute: "2-digit",
  });
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} timeMillis */
export function formatDay(timeMillis) {
  return new Date(timeMillis).toLocaleDateString(undefined, {
    weekday: "long",
    year: "numeric",
    month: "short",
    day: "numeric",
  });
}
