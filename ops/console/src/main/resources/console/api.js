const TOKEN_KEY = "access-token";
const TIMEOUT_MILLIS = 60_000;

/** Moves the access token from the link to this tab's storage, so that copied URLs lack it. */
export function storeAccessToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", "/");
  }
}

/**
 * Returns the response of the console's server, or an error with a message for the operator.
 * @template T
 * @param {string} name
 * @param {Record<string, string>} [parameters]
 * @returns {Promise<T | Error>}
 */
export async function fetchData(name, parameters) {
  try {
    const response = await fetch(`/api/${name}?${new URLSearchParams(parameters)}`, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
      signal: AbortSignal.timeout(TIMEOUT_MILLIS),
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
