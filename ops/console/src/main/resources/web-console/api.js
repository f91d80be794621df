const TOKEN_KEY = "access-token";
const LOOKUP_TIMEOUT_MILLIS = 90_000;

/** Moves the access token from the link to storage that new tabs share, so that URLs lack it. */
export function storeAccessToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    localStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", "/");
  }
}

/**
 * Returns the response of the console's server, or an error with a message for the operator.
 * @template T
 * @param {string} name
 * @param {Record<string, string>} [parameters]
 * @param {number} [timeoutMillis]
 * @returns {Promise<T | Error>}
 */
export async function fetchData(name, parameters, timeoutMillis = LOOKUP_TIMEOUT_MILLIS) {
  try {
    const response = await fetch(`/api/${name}?${new URLSearchParams(parameters)}`, {
      headers: { Authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}` },
      signal: AbortSignal.timeout(timeoutMillis),
    });
    const body = JSON.parse(await response.text(), reviveLargeInteger);
    return response.ok ? body : new Error(body.detail);
  } catch (cause) {
    return new Error("no response from 'offpay console': check that it is still running", {
      cause,
    });
  }
}

/** @type {(key: string, value: unknown, context?: { source: string }) => unknown} */
function reviveLargeInteger(_key, value, context) {
  return context && Number.isInteger(value) && !Number.isSafeInteger(value)
    ? BigInt(context.source)
    : value;
}
