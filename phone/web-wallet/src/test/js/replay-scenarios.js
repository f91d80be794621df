/** Runs the scenario file that the argument names, and prints each failure. */

import { readFileSync } from "node:fs";
import { requireValue } from "./fixtures.js";
import { parseScenarios, runScenario } from "./scenario-runner.js";

const scenarios = parseScenarios(readFileSync(requireValue(process.argv[2]), "utf8"));
let passCount = 0;
for (const { title, lines } of scenarios) {
  try {
    await runScenario(lines);
    passCount++;
  } catch (error) {
    console.log(`${title}: ${error}`);
  }
}
console.log(`${passCount} of ${scenarios.length} scenarios passed`);
