"""After an erasure, the nodes' files still hold the wallet's name."""

from support.clusters import start_new_cluster
from support.harness import report_violations

NAME = "Augusta Ada King"

_, cluster = start_new_cluster("erased_name_stays_on_disk")
cluster.run_command("bank", "register", "customer", "--name", NAME, check=True)
cluster.run_command("bank", "close", "customer", "--reference", "final", check=True)
cluster.run_command("bank", "erase", "customer", check=True)
cluster.stop_servers("node-0")
report_violations(
    [
        f"{file} holds the erased name"
        for file in (cluster.directory / "node-0").rglob("*")
        if file.is_file() and NAME.encode() in file.read_bytes()
    ]
)
