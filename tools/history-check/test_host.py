"""Runs a small program on a Host, and checks what a power loss leaves of its files."""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from host import BlockedOperations, Host, build_library

PROLOGUE = """
import os
def write(name, content, offset=0):
    os.pwrite(os.open(name, os.O_RDWR | os.O_CREAT), content, offset)
def sync(*names): [os.fsync(os.open(name, os.O_RDONLY)) for name in names]
"""


class HostTest(unittest.TestCase):
    def setUp(self) -> None:
        temporary_directory = tempfile.TemporaryDirectory()
        self.addCleanup(temporary_directory.cleanup)
        directory = Path(temporary_directory.name).resolve()
        self.data_directory = directory / "data"
        self.host = Host(build_library(directory), directory / "host", self.data_directory)

    def run_program(self, program: str, timeout_s: float = 60) -> str:
        return subprocess.check_output(
            [sys.executable, "-c", PROLOGUE + program],
            cwd=self.data_directory,
            env=os.environ | self.host.environment,
            text=True,
            timeout=timeout_s,
        )

    def assert_files(self, expected_contents: dict[str, str]) -> None:
        paths = filter(Path.is_file, self.data_directory.rglob("*"))
        contents = {str(path.relative_to(self.data_directory)): path.read_text() for path in paths}
        self.assertEqual(contents, expected_contents)

    def test_power_loss_keeps_only_synced_bytes(self) -> None:
        self.run_program(
            "write('log', b'aaaa'); write('unsynced', b'x'); sync('log', '.');"
            "write('log', b'b', 1); sync('log'); write('log', b'cccc', 2)"
        )
        self.host.lose_power(keeps_names=False)
        self.assert_files({"log": "abaa", "unsynced": ""})

    def test_sync_covers_the_writes_of_a_killed_process(self) -> None:
        self.run_program("write('log', b'aaaa'); sync('log', '.'); write('log', b'b', 1)")
        self.run_program("sync('log')")
        self.host.lose_power(keeps_names=False)
        self.assert_files({"log": "abaa"})

    def test_power_loss_undoes_unsynced_renames_unless_it_keeps_names(self) -> None:
        self.run_program("os.mkdir('d'); write('d/vote', b'old')")
        self.host.reboot()
        for keeps_names, expected_content in (False, "old"), (True, "new"):
            self.run_program("write('tmp', b'new'); sync('tmp'); os.rename('tmp', 'd/vote')")
            self.host.lose_power(keeps_names)
            self.assert_files({"d/vote": expected_content})

    def test_reboot_changes_the_boot_id_and_resets_the_uptime(self) -> None:
        program = "print(open('/proc/sys/kernel/random/boot_id').read())"
        boot_id = self.run_program(program)
        self.assertEqual(self.run_program(program), boot_id)
        self.host.reboot()
        self.assertNotEqual(self.run_program(program), boot_id)
        uptime = self.run_program("print(open('/proc/uptime').read())")
        self.assertLess(float(uptime.split()[0]), 60)

    def test_blocked_write_does_not_return(self) -> None:
        self.host.block_operations(BlockedOperations.WRITES)
        with self.assertRaises(subprocess.TimeoutExpired):
            self.run_program("write('log', b'a')", timeout_s=0.5)
