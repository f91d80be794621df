#!/usr/bin/env python3
"""Runs the test of each known issue. Every one is expected to fail, and no result is an error.

A case exits with 1 if it shows its issue, with 0 if not, and with 2 on a set-up error.
This program fails only if docs/known-issues.md and the cases differ.

With --regressions, it runs the scripts of fixed bugs instead, and fails unless each passes.
Those in LOAD_REGRESSIONS run only if they are named.
"""

import argparse
import contextlib
import os
import queue
import re
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parent.parent
LIST_PATH = "docs/known-issues.md"
LOG_DIRECTORY = ROOT / "tools/target/known-issues"
PORTS_PER_CASE = 200
CORES_PER_CASE = 4
RESULTS = {
    "cases": {0: "UNEXPECTED PASS", 1: "expected failure"},
    "regressions": {0: "passed", 1: "FAILED"},
}
QUICK_TIMEOUT_SECONDS = 180
REGRESSION_TIMEOUT_SECONDS = 900
SLOW_CASES = {
    "second_restore_lowers_key_ids",
    "old_tool_cannot_register_after_upgrade",
    "upgraded_restore_undoes_new_policy",
    "late_receipts_under_overload",
    "paused_server_stays_unresponsive",
    "refused_packets_discarded",
}
# These saturate several cores or time a recovery, so other tests must not run beside them.
LOAD_REGRESSIONS = {
    "burst_before_deadline_expires",
    "full_disk_multiplies_copies",
    "hangups_from_many_addresses_close_gateway",
    "outage_stalls_starved_gateway",
    "read_only_spool_discards_packets",
    "second_pause_expires_waiting_uploads",
    "short_pause_expires_waiting_upload",
    "short_pauses_expire_timely_uploads",
    "spooled_forgeries_delay_pending_payments",
    "slow_disk_failover_exceeds_30_seconds",
    "thin_links_cause_elections",
}


def run_case(
    name: str, executable: Path, base_port: int, timeout_seconds: int | None, group: str
) -> str:
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as run_directory,
        (LOG_DIRECTORY / f"{name}.log").open("wb") as log_file,
    ):
        process = subprocess.Popen(
            [sys.executable, "-B", DIRECTORY / f"{group}/{name}.py", executable.resolve()],
            env=os.environ
            | {
                "BASE_PORT": str(base_port),
                "RUN_DIRECTORY": run_directory,
                "XDG_STATE_HOME": run_directory,
                "PYTHONPATH": os.pathsep.join(map(str, (DIRECTORY, ROOT / "tools/history-check"))),
            },
            cwd=run_directory,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
        try:
            exit_code = process.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            return "TIMEOUT"
        finally:
            # SIGTERM lets the case stop its servers and delete their recovery records.
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(10)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    # Python also exits with 1 if an import fails.
    has_verdict = b"violation_count=" in Path(log_file.name).read_bytes()
    return RESULTS[group][exit_code] if has_verdict and exit_code in (0, 1) else "SET-UP ERROR"


def run_scripts(
    group: str, names: list[str], timeout_seconds: int | None, arguments: argparse.Namespace
) -> dict[str, str]:
    """Returns each script's result."""
    base_ports: queue.SimpleQueue[int] = queue.SimpleQueue()
    for index in range(arguments.jobs):
        base_ports.put(arguments.base_port + index * PORTS_PER_CASE)

    def report_script(name: str) -> str:
        base_port, start = base_ports.get(), time.monotonic()
        result = run_case(name, arguments.executable, base_port, timeout_seconds, group)
        base_ports.put(base_port)
        print(f"{group}/{name}: {result} ({time.monotonic() - start:.0f} s)", flush=True)
        return result

    with ThreadPoolExecutor(arguments.jobs) as executor:
        return dict(zip(names, executor.map(report_script, names), strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="default: the cases of at most three minutes")
    parser.add_argument(
        "--executable", type=Path, default=ROOT / "ops/cli/target/offpay/bin/offpay"
    )
    # The Java tests use ports from 12,000.
    parser.add_argument("--base-port", type=int, default=7_400)
    parser.add_argument(
        "--jobs",
        type=int,
        default=max(1, len(os.sched_getaffinity(0)) // CORES_PER_CASE),
        help=f"scripts at a time; default: one for each {CORES_PER_CASE} cores",
    )
    parser.add_argument(
        "--regressions", action="store_true", help="run the scripts of fixed bugs instead"
    )
    arguments = parser.parse_args()
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    if arguments.regressions:
        all_names = {path.stem for path in DIRECTORY.glob("regressions/*.py")}
        names = arguments.names or sorted(all_names - LOAD_REGRESSIONS)
        results = run_scripts("regressions", names, REGRESSION_TIMEOUT_SECONDS, arguments)
        failed_names = [name for name in names if results[name] != "passed"]
        for name in failed_names:
            print(f"== {name}\n{(LOG_DIRECTORY / f'{name}.log').read_text()[-4_000:]}")
        sys.exit(1 if failed_names else 0)
    case_names = {path.stem for path in DIRECTORY.glob("cases/*.py")}
    listed_names = set(re.findall(r"cases/(\w+)\.py\)", (ROOT / LIST_PATH).read_text()))
    if case_names != listed_names:
        sys.exit(f"{LIST_PATH} and the cases differ in {sorted(case_names ^ listed_names)}")
    if unknown_names := set(arguments.names) - case_names:
        parser.error(f"no case is named {sorted(unknown_names)}")
    if arguments.names:
        run_scripts("cases", arguments.names, None, arguments)
    else:
        print(f"Skipped as slow: {', '.join(sorted(SLOW_CASES))}", flush=True)
        run_scripts("cases", sorted(case_names - SLOW_CASES), QUICK_TIMEOUT_SECONDS, arguments)


if __name__ == "__main__":
    main()
