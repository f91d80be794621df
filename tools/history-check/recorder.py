"""Writes a history in the format of `offpay bench`, and a report of its conditions."""

import json
import threading
import time
from pathlib import Path
from typing import Any

from conditions import Fault, Placement
from history import RECORD_TYPES

TYPE_NAMES = {record_type: name for name, record_type in RECORD_TYPES.items()}


def get_time_us() -> int:
    """Uses the wall clock, because upload deadlines and server logs do."""
    return time.time_ns() // 1000


def log_progress(message: str) -> None:
    print(f"{time.strftime('%X')} {message}", flush=True)


class Recorder:
    def __init__(self, directory: Path) -> None:
        self.history_file = directory / "history.jsonl"
        self.report_file = directory / "report.json"
        self.faults: list[Fault] = []
        self.old_release_end_us = 0
        self.expiry_margin_us = 0
        self.placements: list[Placement] = []
        self.upload_deadlines_us: dict[str, int] = {}
        self._lock = threading.Lock()
        self._output = self.history_file.open("w")

    def add_record(self, record: Any) -> None:
        line = json.dumps({"type": TYPE_NAMES[type(record)], **record._asdict()})
        with self._lock:
            self._output.write(line + "\n")

    def close(self) -> None:
        self._output.close()
        faults = [fault._asdict() for fault in self.faults]
        report = {
            "server_faults": faults,
            "upload_deadlines_us": self.upload_deadlines_us,
            "expiry_margin_us": self.expiry_margin_us,
            "placements": self.placements,
            "old_release_end_us": self.old_release_end_us,
        }
        self.report_file.write_text(json.dumps(report))
