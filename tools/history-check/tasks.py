"""Background threads whose failure fails the run."""

import random
import threading
import traceback
from collections.abc import Callable


class Tasks:
    def __init__(self) -> None:
        self._threads: list[threading.Thread] = []
        self._errors: list[Exception] = []
        self._stopped = threading.Event()

    def start_task(self, action: Callable[[], object]) -> None:
        def run_action() -> None:
            try:
                action()
            except Exception as error:
                self._errors.append(error)
                traceback.print_exc()

        thread = threading.Thread(target=run_action, daemon=True)
        self._threads.append(thread)
        thread.start()

    def start_loop(self, action: Callable[[], object], mean_interval_s: float) -> None:
        def run_loop() -> None:
            while not self._stopped.wait(random.uniform(0, 2 * mean_interval_s)):
                action()

        self.start_task(run_loop)

    def stop(self) -> None:
        """Ends the loops, waits for all tasks, and raises the first failure."""
        self._stopped.set()
        for thread in self._threads:
            thread.join()
        if self._errors:
            raise self._errors[0]
