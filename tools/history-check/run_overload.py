#!/usr/bin/env python3
"""Offers small, pinned servers multiples of their capacity, and checks the decision times."""

import argparse
import json
import os
import random
import re
import sys
from collections import Counter
from pathlib import Path
from typing import Any

from conditions import SECOND_US
from history import parse_history
from run_campaign import record_and_check, record_history
from scenario import add_distribution_argument
from workloads import Scenario

CALIBRATION_UPLOADS_PER_CORE_S = 8000
CALIBRATION_DURATION_S = 15
CAPACITY_WINDOW_S = 5
OVERLOAD_START_S = 5
MAX_OVERLOAD_DURATION_S = 30
# Limits the size of a history, in seconds of the capacity.
MAX_WORK_S = 100
TAIL_DURATION_S = 10
# Refusals delay the return of a phone. The history check times the decisions themselves.
LATE_ARRIVAL_PATTERN = re.compile(
    r"check 1: (.* got its receipt [\d.]+ s after delivery|\d+ late receipts in total)"
)
GATEWAY_ACTIONS = ("kill", "pause", "wipe")


def create_scenario(server_cpus: list[int], **fields: Any) -> Scenario:
    """Each upload is a first copy, so that no other copy hides its loss or delay."""
    workload = {
        "wallet_count": 10_000,
        "payer_count": 8000,
        "payee_count": 200,
        "copies": {"min": 1, "max": 1},
        "hpke_fraction": 0.5,
        "datagram_fraction": 0.3,
        "balance_reads_per_s": 20,
        "allowance_issues_per_s": 2,
        **fields,
    }
    return Scenario(3, 2, workload, ",".join(map(str, server_cpus)))


def measure_capacity(distribution: Path, directory: Path, server_cpus: list[int]) -> int:
    """Returns the peak rate of decisions under a saturating load."""
    directory.mkdir()
    uploads_per_s = CALIBRATION_UPLOADS_PER_CORE_S * len(server_cpus)
    phases = [{"duration_s": CALIBRATION_DURATION_S, "uploads_per_s": uploads_per_s}]
    scenario = create_scenario(server_cpus, name="capacity", phases=phases)
    record_history(scenario, distribution, directory)
    with (directory / "history.jsonl").open() as lines:
        uploads = parse_history(lines).uploads
    counts = Counter(upload.decided_us // SECOND_US for upload in uploads if upload.decided_us)
    capacity = (
        max(
            sum(counts[start_s + offset_s] for offset_s in range(CAPACITY_WINDOW_S))
            for start_s in counts
        )
        // CAPACITY_WINDOW_S
    )
    if capacity > 0.9 * uploads_per_s:
        sys.exit(f"{uploads_per_s} uploads/s did not saturate the servers: pass --capacity")
    return capacity


def create_overload(server_cpus: list[int], capacity: int, factor: int, seed: int) -> Scenario:
    """Two gateway faults and an upload deadline fall into the overload."""
    generator = random.Random(100 * seed + factor)
    duration_s = min(MAX_OVERLOAD_DURATION_S, MAX_WORK_S // factor)
    faults = [
        {"at_s": at_s, "action": action, "target": "gateway", "count": 1, "duration_s": 3}
        for at_s, action in zip(
            (OVERLOAD_START_S + generator.randint(3, 6), OVERLOAD_START_S + duration_s),
            generator.sample(GATEWAY_ACTIONS, 2),
            strict=True,
        )
    ]
    return create_scenario(
        server_cpus,
        name=f"overload-{factor}",
        seed=seed,
        uplink={"hangup_fraction": 0.1, "datagram_loss_fraction": 0.01},
        phases=[
            {"duration_s": OVERLOAD_START_S, "uploads_per_s": capacity // 4},
            {"duration_s": duration_s, "uploads_per_s": factor * capacity},
            {"duration_s": TAIL_DURATION_S, "uploads_per_s": capacity // 4},
        ],
        expiring_allowances={"fraction": 0.1, "at_s": OVERLOAD_START_S + duration_s // 2},
        # An accepted packet may wait for 30 s.
        expiry_margin_s=35,
        faults=faults,
    )


def has_only_late_arrivals(report: dict[str, Any]) -> bool:
    violations = report["violations"]
    return bool(violations) and all(map(LATE_ARRIVAL_PATTERN.fullmatch, violations))


def run_overload(scenario: Scenario, distribution: Path, directory: Path) -> bool:
    """Returns whether both checkers passed, apart from the late arrival of receipts."""
    bench_status, check_status = record_and_check(scenario, distribution, directory, "--overload")
    if check_status or not bench_status:
        return check_status == 0
    report = json.loads((directory / "report.json").read_text())
    if is_tolerated := has_only_late_arrivals(report):
        violations = report["violations"]
        has_total = violations[-1].endswith("in total")
        print("tolerated:", violations[-1] if has_total else f"{len(violations)} late receipts")
    return is_tolerated


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist; needs 1 GB")
    parser.add_argument(
        "--factors", type=int, nargs="+", default=[2, 5, 10], help="default: 2 5 10"
    )
    parser.add_argument("--capacity", type=int, help="in payments/s; default: measure it")
    parser.add_argument("--server-cores", type=int, default=2, help="default: %(default)s")
    parser.add_argument("--seed", type=int, default=1, help="default: %(default)s")
    add_distribution_argument(parser)
    arguments = parser.parse_args()
    cpus, directory = sorted(os.sched_getaffinity(0)), arguments.output_directory
    if not 0 < arguments.server_cores < len(cpus):
        parser.error(f"--server-cores {arguments.server_cores} must be from 1 to {len(cpus) - 1}")
    if directory.exists():
        parser.error(f"output_directory {directory} already exists")
    directory.mkdir(parents=True)
    server_cpus = cpus[: arguments.server_cores]
    capacity = arguments.capacity or measure_capacity(
        arguments.distribution, directory / "capacity", server_cpus
    )
    print(f"capacity of cores {server_cpus}: {capacity} payments/s", flush=True)
    results = [
        run_overload(
            create_overload(server_cpus, capacity, factor, arguments.seed),
            arguments.distribution,
            directory / f"factor-{factor}",
        )
        for factor in arguments.factors
    ]
    print(f"{sum(results)} of {len(results)} runs passed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
