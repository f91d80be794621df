/** Runs the scenarios that the Java wallet runs too. The file's header defines the steps. */

import { readFileSync } from "node:fs";
import { test } from "node:test";
import { parseScenarios, runScenario } from "./scenario-runner.js";

const SCENARIO_FILE = new URL("../../../../wallet-scenarios.txt", import.meta.url);

for (const { title, lines } of parseScenarios(readFileSync(SCENARIO_FILE, "utf8"))) {
  test(`scenario: ${title}`, () => runScenario(lines));
}
