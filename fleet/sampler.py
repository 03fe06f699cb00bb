#!/usr/bin/env python3
"""Prints this machine's counters periodically: sampler.py INTERVAL_SECONDS PID_FILE METRICS_URL

Each line is a JSON object with the counters that have changed. PID_FILE names the process whose
threads are measured, once it exists. METRICS_URL is empty on a machine without a server.
"""

import json
import re
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

METRIC_PATTERN = re.compile(
    r"(lodestar_(writes_total|lookups_total|elections|replicas|leaders|history_|wal_|overload|index_"
    r"|expired|replication_backlog|controller_leader|thread_|blob_|disk_free|health|metadata_version)"
    r"|jvm_gc_collection_seconds_count|jvm_allocated)"
)
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
NETWORK_COLUMNS = {"received_bytes": 1, "received_packets": 2, "sent_bytes": 9, "sent_packets": 10}
DISK_COLUMNS = {"reads": 3, "read_sectors": 5, "writes": 7, "written_sectors": 9, "busy_ms": 12}
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def read_machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    counters = {f"cpu/{s}": int(value) / 100 for s, value in zip(CPU_STATES, ticks, strict=True)}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        fields = line.replace(":", " ").split()
        for name, column in NETWORK_COLUMNS.items():
            counters[f"network/{fields[0]}/{name}"] = int(fields[column])
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if Path("/sys/block", fields[2], "device").exists():
            for name, column in DISK_COLUMNS.items():
                counters[f"disk/{fields[2]}/{name}"] = int(fields[column])
    return counters


def read_process_counters(pid: str, includes_threads: bool) -> dict[str, float]:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    nanos: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir() if includes_threads else ():
        group = re.sub(r"[-#]\d.*", "", (task / "comm").read_text().strip())
        nanos[f"thread/{group}"] += int((task / "schedstat").read_text().split()[0])
    counters = {name: round(value / 1e9, 2) for name, value in nanos.items()}
    return counters | {"process/cpu": (int(fields[11]) + int(fields[12])) / 100}


def fetch_metrics(url: str, timeout_seconds: float) -> dict[str, float]:
    with HTTP_CLIENT.open(url, timeout=timeout_seconds) as response:
        lines = response.read().decode().splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if METRIC_PATTERN.match(line))
    metrics = {name: round(float(value), 3) for name, value in pairs if value != "NaN"}
    return metrics | {"metrics_time": round(time.time(), 2)}


def main() -> None:
    interval_seconds, pid_file, metrics_url = int(sys.argv[1]), Path(sys.argv[2]), sys.argv[3]
    previous: dict[str, float] = {}
    while True:
        counters = read_machine_counters() | {"time": round(time.time(), 2)}
        try:
            # A server measures its own threads.
            counters |= read_process_counters(pid_file.read_text(), not metrics_url)
            counters |= fetch_metrics(metrics_url, 0.9 * interval_seconds) if metrics_url else {}
        except OSError:
            pass  # The process is not running, or does not answer. Its counters stay unchanged.
        changes = {name: value for name, value in counters.items() if previous.get(name) != value}
        print(json.dumps(changes, separators=(",", ":")), flush=True)
        previous |= changes
        time.sleep(interval_seconds - time.time() % interval_seconds)


if __name__ == "__main__":
    main()
