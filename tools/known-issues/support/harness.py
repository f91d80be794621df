"""A script's arguments, log and verdict. Exit status 1 is a violation, and 2 a set-up error."""

import atexit
import os
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import cluster

OFFPAY = sys.argv[1]
BASE_PORT = cluster.BASE_PORT
IS_CONTROL = os.environ.get("CONTROL") == "1"
RUN_DIRECTORY = Path(os.environ.get("RUN_DIRECTORY") or tempfile.mkdtemp(prefix="offpay-script-"))
START_TIME = time.time()


def exit_on_setup_error(*exception_info: Any) -> NoReturn:
    sys.__excepthook__(*exception_info)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = exit_on_setup_error
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.environ["XDG_STATE_HOME"] = str(RUN_DIRECTORY / "state")


def log_message(*parts: object) -> None:
    print(f"[{time.time() - START_TIME:6.1f}s]", *parts, flush=True)


def get_time_millis() -> int:
    return int(time.time() * 1000)


def require_condition(predicate: Callable[[], object], timeout_s: float, description: str) -> None:
    cluster.wait_until(predicate, description, timeout_s, 0.05)


def wait_until(predicate: Callable[[], object], timeout_s: float, interval_s: float = 0.25) -> bool:
    """Returns whether predicate held in a call that began within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval_s)
    return False


def report_violations(violations: list[str]) -> NoReturn:
    for violation in violations:
        log_message("VIOLATION:", violation)
    log_message(f"violation_count={len(violations)}")
    sys.exit(1 if violations else 0)


def create_run_directory(name: str) -> Path:
    directory = RUN_DIRECTORY / name
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    return directory
