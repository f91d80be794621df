"""Tests the campaign's workloads, and the conditions that are parsed from their reports."""

import itertools
import unittest

from conditions import convert_run_time, parse_conditions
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
            {"at_s": at_s, "action": "kill", "target": "node", "duration_s": 4} for at_s in (0, 5)
        ]
        report = {
            "workload": {"faults": faults[::-1], "expiring_allowances": {"fraction": 0}},
            "faults": [
                {**fault, "servers": [f"node-{index}"], "recovered_after_s": 3}
                for index, fault in enumerate(faults)
            ],
        }
        expected = [(convert_run_time(5), convert_run_time(7))]
        self.assertEqual(parse_conditions(report, gateway_count=2).outages, expected)
