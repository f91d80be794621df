import assert from "node:assert/strict";
import { test } from "node:test";
import { TapShield } from "#web-wallet/ui/tap-shield.js";

/**
 * Creates a shield in a page that only records its elements.
 * @param {import("node:test").TestContext} context
 */
function createPage(context) {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const elements = new Set();
  const events = new EventTarget();
  const createElement = () => ({
    style: {},
    addEventListener() {},
    remove() {
      elements.delete(this);
    },
  });
  Object.assign(globalThis, {
    addEventListener: events.addEventListener.bind(events),
    document: {
      createElement,
      querySelector: () => [...elements][0],
      documentElement: { append: elements.add.bind(elements) },
    },
  });
  const shield = new TapShield();
  const tapButton = (timeStamp = performance.now()) => {
    const properties = { detail: { value: 1 }, timeStamp: { value: timeStamp } };
    events.dispatchEvent(Object.defineProperties(new Event("click"), properties));
    shield.coverLastTap();
  };
  return { elements, tapButton };
}

test("a tap that a busy page handles late is covered for the whole interval", (context) => {
  const { elements, tapButton } = createPage(context);
  tapButton(performance.now() - 600);

  context.mock.timers.tick(499);
  assert.equal(elements.size, 1);
  context.mock.timers.tick(1);
  assert.equal(elements.size, 0);
});

test("the timer of an earlier tap does not uncover a later one", (context) => {
  const { elements, tapButton } = createPage(context);
  tapButton();
  context.mock.timers.tick(400);
  // As in a browser test that installs a fake clock, which cannot cancel a native timer.
  const cancellation = context.mock.method(globalThis, "clearTimeout", () => {});
  tapButton();
  cancellation.mock.restore();

  context.mock.timers.tick(200);
  assert.equal(elements.size, 1);
});
