"""A simulated host for one server, with its own boot id, recovery directory and volatile writes."""

import os
import shutil
import struct
import subprocess
import time
import uuid
from enum import IntFlag
from pathlib import Path

LIBRARY_SOURCE = Path(__file__).with_name("host_library.c")


class BlockedOperations(IntFlag):
    NONE = 0
    WRITES = 1
    SYNCS = 2


def build_library(directory: Path) -> Path:
    library = directory / "host_library.so"
    options = ["-shared", "-fPIC", "-O2", "-Wall", "-U_FORTIFY_SOURCE"]
    subprocess.run(["gcc", *options, LIBRARY_SOURCE, "-o", library, "-ldl"], check=True)
    return library


class Host:
    """Run the server with environment and java_option. All but block_operations need it stopped."""

    def __init__(self, library: Path, directory: Path, data_directory: Path) -> None:
        self._directory = directory
        self._data_directory = data_directory
        self._synced_directory = directory / "synced"
        self._old_disk = directory / "old-disk"
        self.environment = {
            "LD_PRELOAD": str(library),
            "HOST_DIRECTORY": str(directory),
            "HOST_DATA_DIRECTORY": str(data_directory),
        }
        # A node names its recovery directory after its user.
        user_name = f"host-{uuid.uuid4().hex}"
        self.java_option = f"-Duser.name={user_name}"
        self._recovery_directory = Path(f"/dev/shm/offpay-{user_name}")
        self._synced_directory.mkdir(parents=True)
        data_directory.mkdir(exist_ok=True)
        self.reboot()

    def block_operations(self, operations: BlockedOperations) -> None:
        with (self._directory / "control").open("r+b") as file:
            file.write(struct.pack("l", operations))

    def reboot(self) -> None:
        """An orderly reboot, which syncs every file."""
        self.delete_recovery_directory()
        (self._directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
        boot_seconds = int(time.clock_gettime(time.CLOCK_BOOTTIME))
        (self._directory / "control").write_bytes(struct.pack("ll", 0, boot_seconds))
        self._sync_disk()

    def delete_recovery_directory(self) -> None:
        shutil.rmtree(self._recovery_directory, ignore_errors=True)

    def lose_power(self, keeps_names: bool) -> None:
        """Discards unsynced bytes and, unless keeps_names, unsynced changes to directories."""
        if keeps_names:
            self._sync_paths("-type", "d")
        shutil.rmtree(self._data_directory)
        # A directory that was moved is listed by both parents unless both were synced.
        paths_by_id: dict[str, Path] = {}
        self._restore_directory("root", self._data_directory, paths_by_id)
        self.reboot()

    def _restore_directory(self, directory_id: str, path: Path, paths: dict[str, Path]) -> None:
        path.mkdir(mode=0o700)
        listing = self._synced_directory / directory_id
        for line in listing.read_text().splitlines() if listing.exists() else []:
            file_type, file_id, name = line.split(" ", 2)
            first_path = paths.setdefault(file_id, path / name)
            if first_path != path / name:
                if file_type == "f":
                    (path / name).hardlink_to(first_path)
            elif file_type == "d":
                self._restore_directory(file_id, first_path, paths)
            else:
                (self._synced_directory / file_id).touch(mode=0o600)
                (self._synced_directory / file_id).rename(first_path)

    def save_old_disk(self) -> None:
        shutil.rmtree(self._old_disk, ignore_errors=True)
        shutil.copytree(self._data_directory, self._old_disk)

    def replace_disk(self, is_old: bool) -> None:
        """Installs the disk that save_old_disk copied, or an empty one."""
        shutil.rmtree(self._data_directory)
        if is_old:
            shutil.copytree(self._old_disk, self._data_directory)
        self._data_directory.mkdir(mode=0o700, exist_ok=True)
        self._sync_disk()

    def _sync_disk(self) -> None:
        shutil.rmtree(self._synced_directory)
        self._synced_directory.mkdir()
        self._sync_paths()

    def _sync_paths(self, *conditions: str) -> None:
        command = ["find", str(self._data_directory), *conditions, "-exec", "sync", "{}", "+"]
        subprocess.run(command, env=os.environ | self.environment, check=True)
