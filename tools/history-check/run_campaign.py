#!/usr/bin/env python3
"""Records benchmark histories under seeded faults, and checks each with check_history.py."""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from scenario import TOOL_DIRECTORY, add_distribution_argument
from workloads import Scenario, generate_scenario

# Thread pools sized for the whole machine would make up to 16 servers compete for it, and a
# full warm-up can outlast the interval between restarts.
SERVER_JAVA_OPTIONS = "-XX:ActiveProcessorCount=4 -Doffpay.warmUp.maxSeconds=4"


def record_history(scenario: Scenario, distribution: Path, directory: Path) -> int:
    """Runs the benchmark in directory, and returns its exit status."""
    (directory / "workload.json").write_text(json.dumps(scenario.workload, indent=2))
    command = [
        str(distribution / "bin/offpay"),
        "bench",
        "--workload=workload.json",
        "--report=report.json",
        "--history=history.jsonl",
        f"--nodes={scenario.node_count}",
        f"--gateways={scenario.gateway_count}",
    ]
    environment = {**os.environ, "OFFPAY_JAVA_OPTS": f"-Djava.io.tmpdir={directory.resolve()}"}
    if scenario.server_cpus:
        server_cpus = set(map(int, scenario.server_cpus.split(",")))
        generator_cpus = ",".join(map(str, os.sched_getaffinity(0) - server_cpus))
        command = ["taskset", "-c", generator_cpus, *command, f"--cpus={scenario.server_cpus}"]
    else:
        for name in ("OFFPAY_NODE_JAVA_OPTS", "OFFPAY_GATEWAY_JAVA_OPTS"):
            environment.setdefault(name, SERVER_JAVA_OPTIONS)
    with (
        (directory / "bench.log").open("w") as log,
        subprocess.Popen(command, cwd=directory, env=environment, stdout=log, stderr=log) as bench,
    ):
        while bench.poll() is None:
            link_server_logs(directory)
            time.sleep(1)
    return bench.returncode


def link_server_logs(directory: Path) -> None:
    """Hard links keep the logs after the benchmark has deleted its cluster."""
    with contextlib.suppress(FileNotFoundError):
        for log_file in directory.glob("offpay-*/*/server.log"):
            link = directory / f"{log_file.parent.name}.log"
            if not link.exists():
                link.hardlink_to(log_file)


def run_scenario(distribution: Path, output_directory: Path, seed: int) -> bool:
    """Returns whether the benchmark and the independent check both passed."""
    directory = output_directory / f"seed-{seed}"
    return record_and_check(generate_scenario(seed), distribution, directory) == (0, 0)


def record_and_check(
    scenario: Scenario, distribution: Path, directory: Path, *check_options: str
) -> tuple[int, int]:
    """Returns the exit statuses of the benchmark and of the independent check."""
    directory.mkdir()
    bench_status = record_history(scenario, distribution, directory)
    checker = str(TOOL_DIRECTORY / "check_history.py")
    command = [checker, "history.jsonl", "--report=report.json", *check_options]
    with (directory / "check.log").open("w") as log:
        check_status = subprocess.call(command, cwd=directory, stdout=log, stderr=log)
    print(f"{directory}: exit status {bench_status} (bench), {check_status} (check)", flush=True)
    return bench_status, check_status


def print_fault_counts(output_directory: Path) -> None:
    """Counts the faults that the reports list as injected."""
    fault_counts = Counter(
        f"{fault['target']} {fault['action']}"
        for report_file in output_directory.glob("seed-*/report.json")
        for fault in json.loads(report_file.read_text())["faults"]
    )
    for kind, count in sorted(fault_counts.items()):
        print(f"{count:5} {kind}")
    print(f"{fault_counts.total():5} faults")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist; 150 MB for each run")
    parser.add_argument("--first-seed", type=int, default=1, help="default: %(default)s")
    parser.add_argument("--runs", type=int, default=8, help="default: %(default)s")
    parser.add_argument("--jobs", type=int, default=2, help="clusters at once; default: 2")
    add_distribution_argument(parser)
    arguments = parser.parse_args()
    if min(arguments.runs, arguments.jobs) < 1:
        parser.error(f"--runs {arguments.runs} and --jobs {arguments.jobs} must be at least 1")
    if arguments.output_directory.exists():
        parser.error(f"output_directory {arguments.output_directory} already exists")
    arguments.output_directory.mkdir(parents=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        run_seed = partial(run_scenario, arguments.distribution, arguments.output_directory)
        passed_count = sum(executor.map(run_seed, seeds))
    print_fault_counts(arguments.output_directory)
    print(f"{passed_count} of {len(seeds)} runs passed")
    return 0 if passed_count == len(seeds) else 1


if __name__ == "__main__":
    sys.exit(main())
