/** What the web wallet's unit tests use of `node:test`, `node:assert` and `node:fs`, for a browser. */

/** @type {[name: string, body: (context: object) => Promise<void>][]} */
const tests = [];

/** @param {(typeof tests)[number]} definition */
export function test(...definition) {
  tests.push(definition);
}

/**
 * Runs the imported tests that match, and returns "passed" or the error of each, by its name.
 * @param {RegExp} namePattern
 */
export async function runTests(namePattern) {
  /** @type {Record<string, string>} */
  const results = {};
  for (const [name, body] of tests) {
    if (!namePattern.test(name)) continue;
    /** @type {(() => void)[]} */
    const restorations = [];
    /** @type {(object: object, key: string, replacement: Function) => object} */
    const method = (object, key, replacement) => {
      // An assignment to a property of localStorage would store an item.
      const target = object instanceof Storage ? Storage.prototype : object;
      const original = Reflect.get(target, key);
      const restore = () => void Reflect.set(target, key, original);
      restorations.unshift(restore);
      Reflect.set(target, key, replacement);
      return { mock: { restore } };
    };
    results[name] = await body({ mock: { method } }).then(
      () => "passed",
      (error) => `${error.stack ?? error}`,
    );
    restorations.forEach((restore) => restore());
  }
  return results;
}

/** @param {URL} url */
export function readFileSync(url) {
  const request = new XMLHttpRequest();
  request.open("GET", url, false);
  request.send();
  return request.responseText;
}

/** @param {unknown} value */
function assertTruthy(value, message = `expected a truthy value, got ${value}`) {
  if (!value) throw new Error(message);
}

/** @type {(actual: unknown, expected: unknown) => void} */
const assertEqual = (actual, expected) =>
  assertTruthy(Object.is(actual, expected), `expected ${expected}, got ${actual}`);

/**
 * Supports only arrays, at any depth, of primitive values.
 * @type {(actual: unknown, expected: unknown) => void}
 */
const assertDeepEqual = (actual, expected) => {
  if (!Array.isArray(actual) || !Array.isArray(expected)) return assertEqual(actual, expected);
  assertTruthy(actual.length === expected.length, `expected [${expected}], got [${actual}]`);
  actual.forEach((element, index) => assertDeepEqual(element, expected[index]));
};

/** @type {(text: string, pattern: RegExp) => void} */
const assertMatch = (text, pattern) =>
  assertTruthy(pattern.test(text), `expected a match of ${pattern}, got ${text}`);

/**
 * @param {Promise<unknown> | (() => Promise<unknown>)} action
 * @param {RegExp | object} expected a pattern of the error's text, or values of its properties
 */
function assertRejects(action, expected = {}) {
  return (action instanceof Promise ? action : action()).then(
    () => assertTruthy(false, "expected a rejection"),
    (error) => {
      if (expected instanceof RegExp) assertMatch(`${error}`, expected);
      for (const [key, value] of Object.entries(expected)) assertEqual(error[key], value);
    },
  );
}

export default {
  ok: assertTruthy,
  equal: assertEqual,
  deepEqual: assertDeepEqual,
  match: assertMatch,
  rejects: assertRejects,
  doesNotReject: (/** @type {Promise<unknown>} */ promise) => promise,
};
