"""Tests the campaign's workloads, and the conditions that are parsed from their reports."""

import itertools
import unittest

from conditions import SECOND_US, parse_conditions
from workloads import RESTART_ACTIONS, STALL_ACTIONS, generate_scenario


class WorkloadsTest(unittest.TestCase):
    def test_generate_scenario_depends_only_on_the_seed(self) -> None:
        self.assertEqual(generate_scenario(1), generate_scenario(1))
        self.assertNotEqual(*(generate_scenario(seed).workload["faults"] for seed in (1, 3)))

    def test_generate_scenario_has_every_action_on_both_targets(self) -> None:
        for seed in range(200):
            faults = generate_scenario(seed).workload["faults"]
            self.assertEqual(
                {(fault["action"], fault["target"]) for fault in faults},
                set(itertools.product(RESTART_ACTIONS + STALL_ACTIONS, ["node", "gateway"])),
            )

    def test_parse_conditions_overlap_with_recovery_is_an_outage(self) -> None:
        faults = [
            {
                "action": "kill",
                "servers": [{"server": server, "start_us": at_us, "end_us": at_us + 4 * SECOND_US}],
                "recovered_after_s": 3,
            }
            for server, at_us in [("node-0", 0), ("node-1", 5 * SECOND_US)]
        ]
        report = {"faults": faults, "upload_deadlines_us": {}}
        outages = parse_conditions(report, 2).list_downtimes(frozenset([0]), "", False)
        self.assertEqual(outages, [(5 * SECOND_US, 7 * SECOND_US)])
