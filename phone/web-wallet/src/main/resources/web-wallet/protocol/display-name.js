/** Joiners after a letter of a script that needs them, such as Devanagari, or else an invisible character. */
const INVISIBLE_PATTERN =
  /(?<=[^\0-\u05ff\p{Cf}\p{Z}\u115f\u1160\u2800\u3164\uffa0])(\u200c|\u200d|\u180e)|[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\u115f\u1160\u2800\u3164\uffa0]|\u034f|\u17b4|\u17b5/gu;

/**
 * Removes invisible characters and direction overrides, which certificates of early releases may have.
 * @param {string} name
 */
export function sanitizeName(name) {
  return name.replace(INVISIBLE_PATTERN, "$1");
}
