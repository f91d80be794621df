"""Runs `offpay bench` for the cases that need its load."""

import json
import os
import subprocess
from typing import Any

from support.harness import OFFPAY, RUN_DIRECTORY


def list_late_payments(workload: dict[str, Any], *options: str) -> list[str]:
    """Runs workload with the servers on three cores, and returns the lines about late payments."""
    (RUN_DIRECTORY / "workload.json").write_text(json.dumps(workload))
    server_cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:3]))
    command = [OFFPAY, "bench", "--workload=workload.json", "--report=report.json"]
    result = subprocess.run(
        [*command, f"--cpus={server_cores}", *options],
        cwd=RUN_DIRECTORY,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    print(result.stdout)
    late_lines = [line.strip() for line in result.stdout.splitlines() if "s after delivery" in line]
    if not late_lines:
        result.check_returncode()
    return late_lines
