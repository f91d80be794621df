"""A node must print only JSON on the newest JDK in /usr/lib/jvm. JDKs before 24 cannot show the
fault. The JVM's line about an incubator module has no switch.
"""

import os
import re
from pathlib import Path

from support.clusters import start_new_cluster
from support.harness import log_message, report_violations


def read_major_version(home: Path) -> int:
    return int(re.findall(r'JAVA_VERSION="(\d+)', (home / "release").read_text())[0])


if homes := [path.parent for path in Path("/usr/lib/jvm").glob("*/release")]:
    os.environ["JAVA_HOME"] = str(max(homes, key=read_major_version))
log_message("JAVA_HOME:", os.environ.get("JAVA_HOME"))
_, cluster = start_new_cluster("newer-jdk", node_count=1, shard_count=1)
lines = (cluster.directory / "node-0.log").read_text().splitlines()
report_violations(
    [line for line in lines if not line.startswith("{") and "incubator modules" not in line]
)
