"""A refused `enrol --again` leaves wallet.key.new, which every later copy of the directory has
and the next enrolment uses.

CONTROL=1 omits the refused enrolment.
"""

import copy
import json
import shutil

from support.harness import report_violations
from support.phone_support import IS_CONTROL, TerminalWallet, start_new_cluster

directory, cluster = start_new_cluster(
    "staged_key_survives_failed_enrolment", node_count=1, shard_count=1
)
owner = TerminalWallet(cluster, "owner", deposit=500)


def replace_key():
    return json.loads(
        cluster.run_command("bank", "replace-key", "owner", "--json", check=True).stdout
    )["code"]


code = replace_key()
owner.read_json("enrol", "--again", "--", code)
if not IS_CONTROL:
    owner.run_logged("enrol", "--again", "--", code)
owner.read_json("load", 20)
duplicate = copy.copy(owner)
duplicate.reference, duplicate.directory = "copy", directory / "copy"
shutil.copytree(owner.directory, duplicate.directory)
owner.run_logged("enrol", "--again", "--", replace_key())
key = (owner.directory / "wallet.key").read_bytes()
names = [file.name for file in duplicate.directory.glob("wallet.key*") if file.read_bytes() == key]
report_violations(
    [f"the copy from before replace-key holds the newly enrolled key in {names}"] * bool(names)
)
