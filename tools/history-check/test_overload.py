"""Tests which of the benchmark's violations run_overload.py tolerates."""

import unittest

from run_overload import has_only_late_arrivals

LATE_ARRIVAL = "check 1: payment 7 got its receipt 31.5 s after delivery"


class OverloadTest(unittest.TestCase):
    def test_only_the_late_arrival_of_a_receipt_is_tolerated(self) -> None:
        violations = [LATE_ARRIVAL, "check 1: 25 late receipts in total"]
        self.assertTrue(has_only_late_arrivals({"violations": violations}))
        self.assertFalse(has_only_late_arrivals({"violations": []}))
        for violation in (
            "check 1: payment 7 was decided 31.5 s after delivery",
            "check 1: payment 7 got SETTLED",
            "check 1: 25 violations in total",
            "check 2: payment 7 got receipts that differ",
        ):
            self.assertFalse(has_only_late_arrivals({"violations": [*violations, violation]}))
