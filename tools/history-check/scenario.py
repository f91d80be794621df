"""The command line and the final checks that run_upgrade.py and run_features.py share."""

import argparse
import signal
import subprocess
import sys
from pathlib import Path

from recorder import Recorder, log_progress

TOOL_DIRECTORY = Path(__file__).resolve().parent


def parse_distribution(text: str) -> Path:
    directory = Path(text).resolve()
    if not (directory / "bin/offpay").is_file():
        raise argparse.ArgumentTypeError(f"{directory} has no bin/offpay")
    return directory


def add_distribution_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--distribution",
        type=parse_distribution,
        default=str(TOOL_DIRECTORY.parents[1]),
        help="the release under test; default: this checkout",
    )


def parse_arguments(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Adds the common arguments, and creates output_directory."""
    parser.add_argument("output_directory", type=Path, help="must not exist")
    add_distribution_argument(parser)
    parser.add_argument("--payments-per-s", type=int, default=400, help="default: %(default)s")
    arguments = parser.parse_args()
    if arguments.payments_per_s < 1:
        parser.error(f"--payments-per-s {arguments.payments_per_s} must be at least 1")
    if arguments.output_directory.exists():
        parser.error(f"output_directory {arguments.output_directory} already exists")
    arguments.output_directory = arguments.output_directory.resolve()
    arguments.output_directory.mkdir(parents=True)
    # SystemExit unwinds the stack, which stops the servers.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    return arguments


def check_history(recorder: Recorder) -> bool:
    """Closes the recorder, and returns whether its history has no violation."""
    recorder.close()
    checker = TOOL_DIRECTORY / "check_history.py"
    command = [checker, recorder.history_file, "--report", recorder.report_file]
    return subprocess.call([sys.executable, *map(str, command)]) == 0


def require_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise AssertionError(f"{description}: expected {expected!r}, got {actual!r}")


def report_result(is_valid: bool) -> int:
    """Returns the exit status."""
    log_progress("passed" if is_valid else "failed: the history has violations")
    return 0 if is_valid else 1
