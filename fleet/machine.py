#!/usr/bin/env python3
"""Runs this machine's part of a fleet benchmark. See docs/reference/fleet-benchmark.md.

Every machine gets the same command, and skips the actions that its role has no part in.
"""

import argparse
import contextlib
import lzma
import math
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import fields
from pathlib import Path

from layout import COORDINATOR_PORT, FLOOR_PORT, HTTP_PORT, ROOT, Layout, read_profiles

BUNDLE = ROOT / "build/fleet"
LODESTAR = str(BUNDLE / "bin/lodestar")
START_TIMEOUT_SECONDS = 240
MAX_LINES_PER_MESSAGE = 150

# The blob store holds generated data, on a trusted network.
BLOB_STORE_KEY = "lodestar-benchmark"


def wait_until(condition: Callable[[], bool], description: str, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"Timed out after {timeout_seconds} s waiting for {description}")
        time.sleep(0.3)


def fetch_status_code(url: str, *curl_options: str) -> str:
    options = ["--silent", "--noproxy", "*", "--max-time", "5", "--output", "/dev/null"]
    command = ["curl", *options, "--write-out", "%{http_code}", *curl_options, url]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def thin_log(text: str) -> str:
    """Keeps an even sample of the lines of each frequent message, and appends their number."""
    lines = text.splitlines()
    indexes_by_message = defaultdict(list)
    for index, line in enumerate(lines):
        indexes_by_message[re.sub(r"\S*\d\S*", "N", line)[:60]].append(index)
    kept_lines = {}
    for indexes in indexes_by_message.values():
        stride = math.ceil(len(indexes) / MAX_LINES_PER_MESSAGE)
        for start in range(0, len(indexes), stride):
            group = indexes[start : start + stride]
            kept_lines[group[-1]] = lines[group[-1]] + (f" [x{len(group)}]" if stride > 1 else "")
    return "".join(f"{kept_lines[index]}\n" for index in sorted(kept_lines))


class Machine:
    def __init__(self, work_directory: Path, wait_seconds: float) -> None:
        self.directory = work_directory
        self.wait_seconds = wait_seconds
        self.layout = Layout.parse_json((work_directory / "layout.json").read_text())
        self.profile = read_profiles()[self.layout.profile]
        self.role = self.layout.get_role()

    def start_process(self, name: str, command: list[str], environment: dict[str, str]) -> None:
        if self.is_running(name):
            raise SystemExit(f"Process {name} is already running in {self.directory}")
        with open(self.directory / f"{name}.log", "a") as log:
            process = subprocess.Popen(
                command,
                cwd=self.directory,
                env=os.environ | environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        (self.directory / f"{name}.pid").write_text(str(process.pid))

    def is_running(self, name: str) -> bool:
        """Compares the working directory, because another process may have reused the id."""
        try:
            pid = (self.directory / f"{name}.pid").read_text()
            return Path(f"/proc/{pid}/cwd").readlink() == self.directory
        except OSError:
            return False

    def read_main_log(self) -> str:
        return (self.directory / "main.log").read_text(errors="replace")

    def wait_for_startup(self, condition: Callable[[], bool], description: str) -> None:
        def is_started() -> bool:
            if not self.is_running("main"):
                raise SystemExit(f"The {self.role} has exited:\n{self.read_main_log()[-1500:]}")
            return condition()

        wait_until(is_started, description, START_TIMEOUT_SECONDS)

    def start_lodestar(self, arguments: list[str], heap: str) -> None:
        options = f"-Xms{heap} -Xmx{heap}"
        if self.layout.host in self.layout.profiled_hosts:
            agent = BUNDLE / "linux-x64/libasyncProfiler.so"
            options += f" -agentpath:{agent}=start,event=cpu,interval=50ms,loop=1m,simple,threads"
            options += ",collapsed,file=profile-%t.collapsed"
        self.start_process("main", [LODESTAR, *arguments], {"LODESTAR_JAVA_OPTIONS": options})

    def measure_floor(self) -> None:
        layout, floor = self.layout, self.profile["floor"]
        clients = layout.generators[-floor["client_count"] :]
        program = str(BUNDLE / "bin/network_floor")
        common = [",".join(layout.servers), str(layout.base_port + FLOOR_PORT)]
        timeout_seconds = floor["seconds"] + 90
        if layout.host in layout.servers:
            command = [program, "server", str(layout.servers.index(layout.host)), *common]
            subprocess.run(command, timeout=timeout_seconds, check=True)
        elif layout.host in clients:
            command = [program, "client", str(clients.index(layout.host)), *common]
            command += [str(floor["seconds"]), str(floor["writes_per_second"] / len(clients))]
            command += [str(floor["reader_count"] * len(layout.servers) // len(clients))]
            output = subprocess.check_output(command, timeout=timeout_seconds)
            file = Path(layout.output_directory, f"floor-{time.time():.0f}.txt.xz")
            file.write_bytes(lzma.compress(output))

    def measure_disk_floor(self) -> None:
        if self.role == "server":
            command = [BUNDLE / "bin/disk_floor", self.directory / "disk-floor.data"]
            (self.directory / "disk-floor.txt").write_bytes(subprocess.check_output(command))

    def start_services(self) -> None:
        layout = self.layout
        is_node = self.role in ("server", "spare")
        url = f"{layout.get_local_url(layout.base_port + HTTP_PORT)}/metrics" if is_node else ""
        sampler = [sys.executable, str(ROOT / "fleet/sampler.py"), str(layout.get_sample_seconds())]
        self.start_process("samples", [*sampler, "main.pid", url], {})
        if self.role == "blob_store":
            self.start_blob_store()
        elif self.role == "server":
            self.start_server()
        elif self.role == "generator":
            self.start_generator()

    def start_blob_store(self) -> None:
        """MinIO syncs each object. Each set of four machines stores one parity block."""
        layout = self.layout
        urls = layout.list_blob_store_urls()
        # Every machine of the store lists the directories of all.
        drives = [
            f"{url}{self.directory.parent / host}/data"
            for url, host in zip(urls, layout.blob_stores, strict=True)
        ]
        address = f"{layout.get_listen_host()}:{layout.get_blob_store_port(layout.host)}"
        self.start_process(
            "main",
            [
                str(BUNDLE / "bin/minio"),
                "server",
                "--certs-dir=certs",
                "--address",
                address,
                *drives,
            ],
            {
                "MINIO_ROOT_USER": BLOB_STORE_KEY,
                "MINIO_ROOT_PASSWORD": BLOB_STORE_KEY,
                "MINIO_ERASURE_SET_DRIVE_COUNT": "4",
                "MINIO_STORAGE_CLASS_STANDARD": "EC:1",
                "MINIO_CI_CD": "on",  # Allows a directory on the root file system.
                "MINIO_BROWSER": "off",
                "MINIO_UPDATE": "off",
            },
        )
        if layout.host == layout.blob_stores[0]:
            self.wait_for_startup(lambda: self.call_bucket("--request", "PUT"), "the S3 bucket")

    def call_bucket(self, *curl_options: str) -> bool:
        """Returns whether the S3 bucket exists after the request."""
        url = f"{self.layout.list_blob_store_urls()[0]}/{self.layout.profile}"
        signature = ["--aws-sigv4", "aws:amz:us-east-1:s3"]
        signature += ["--user", f"{BLOB_STORE_KEY}:{BLOB_STORE_KEY}"]
        signature += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        return fetch_status_code(url, *signature, *curl_options) in ("200", "409")

    def wait_for_cluster_id(self, action: str) -> str:
        """Repeats `lodestar cluster ACTION`, which is `init` or `id`, until it prints the id."""
        outputs: list[str] = []

        def fetch_cluster_id() -> bool:
            command = [LODESTAR, "cluster", action, "--server", self.layout.format_seeds()]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            outputs.extend(re.findall(r"[0-9a-f]{8}-[0-9a-f-]{27}", result.stdout))
            return bool(outputs)

        wait_until(fetch_cluster_id, f"`cluster {action}`", START_TIMEOUT_SECONDS)
        return outputs[0]

    def start_server(self) -> None:
        layout = self.layout
        address = f"{layout.host}:{layout.base_port}"
        index = (layout.servers + layout.spares).index(layout.host)
        settings = self.profile["settings"] | {
            "address": address,
            "listen-address": f"{layout.get_listen_host()}:{layout.base_port}",
            "node.id": index + 1,
            "seeds": layout.format_seeds(),
            "rack": f"rack-{index % self.profile['rack_count']}",
            "data-dir": self.directory / "data",
            "security.insecure": "true",
            "blob.location": f"s3://{layout.profile}/history",
            "blob.s3.endpoint": ",".join(layout.list_blob_store_urls()),
            "blob.s3.access-key": BLOB_STORE_KEY,
            "blob.s3.secret-key": BLOB_STORE_KEY,
        }
        settings |= dict(setting.split("=", 1) for setting in layout.settings)
        if self.role == "server":
            wait_until(lambda: self.call_bucket("--head"), "the S3 bucket", START_TIMEOUT_SECONDS)
        if address not in layout.format_seeds().split(","):
            settings["cluster.id"] = self.wait_for_cluster_id("id")
        (self.directory / "start-time.txt").write_text(str(time.time()))
        options = [f"--set={name}={value}" for name, value in settings.items()]
        self.start_lodestar(["server", *options], self.profile["server_heap"])
        if index == 0:
            self.wait_for_cluster_id("init")
        if self.role == "server":
            self.wait_for_startup(lambda: " is ready" in self.read_main_log(), "the server")

    def start_spare(self) -> None:
        if self.role == "spare":
            self.start_server()

    def wait_for_server(self, host: str) -> None:
        url = f"http://{host}:{self.layout.base_port + HTTP_PORT}/ready"
        wait_until(lambda: fetch_status_code(url) == "200", url, START_TIMEOUT_SECONDS)

    def start_generator(self) -> None:
        layout = self.layout
        port = layout.base_port + COORDINATOR_PORT
        arguments = ["--join", f"{layout.generators[0]}:{port}"]
        if layout.host == layout.generators[0]:
            # A table that is created early would lack the last servers.
            with ThreadPoolExecutor(16) as executor:
                list(executor.map(self.wait_for_server, layout.servers))
            arguments = [
                str(ROOT / "workloads" / self.profile["workload"]),
                f"--server={layout.format_seeds()}",
                f"--processes={len(layout.generators)}",
                f"--listen={layout.get_listen_host()}:{port}",
                "--override=checks.keep_tables=true",
                "--report=report.json",
                *self.profile["bench_options"],
                *layout.bench_options,
            ]
        self.start_lodestar(["bench", *arguments], self.profile["generator_heap"])

    def follow_progress(self, is_reached: Callable[[str], bool]) -> None:
        """Prints the first generator's new lines until `is_reached`, its end, or the timeout."""
        if self.layout.host != self.layout.generators[0]:
            return
        deadline = time.monotonic() + self.wait_seconds
        while self.is_running("main") and time.monotonic() < deadline:
            if is_reached(self.read_main_log()):
                break
            time.sleep(0.3)
        position_file = self.directory / "progress-position"
        position = int(position_file.read_text()) if position_file.exists() else 0
        log = self.read_main_log()
        print(log[position:], "(running)" if self.is_running("main") else "(ended)")
        position_file.write_text(str(len(log)))

    def wait_for_load(self) -> None:
        self.follow_progress(lambda log: "warming up" in log)

    def wait_for_end(self) -> None:
        self.follow_progress(lambda _: False)

    def stop_services(self) -> None:
        for name in ("main", "samples"):
            if self.is_running(name):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int((self.directory / f"{name}.pid").read_text()), signal.SIGKILL)
        wait_until(lambda: not self.is_running("main"), "the end of the process", 30)
        self.collect_results()
        shutil.rmtree(self.directory / "data", ignore_errors=True)

    def collect_results(self) -> None:
        output_directory = Path(self.layout.output_directory, self.layout.profile)
        output_directory.mkdir(exist_ok=True)
        texts: dict[str, str] = defaultdict(str)
        for file in sorted(self.directory.iterdir()):
            if file.suffix in (".log", ".json", ".txt"):
                texts[file.name] = file.read_text(errors="replace")
            elif file.suffix == ".collapsed":
                # One file compresses much better than one for each minute.
                texts["profiles.txt"] += f"# {file.name}\n{file.read_text()}"
        if "main.log" in texts and self.role != "generator":
            texts["main.log"] = thin_log(texts["main.log"])
        for name, text in texts.items():
            (output_directory / f"{name}.xz").write_bytes(lzma.compress(text.encode()))


ACTIONS = {
    "floor": Machine.measure_floor,
    "disk-floor": Machine.measure_disk_floor,
    "start": Machine.start_services,
    "start-spare": Machine.start_spare,
    "wait-for-load": Machine.wait_for_load,
    "wait-for-end": Machine.wait_for_end,
    "collect": Machine.collect_results,
    "stop": Machine.stop_services,
}


def parse_arguments() -> argparse.Namespace:
    def split_hosts(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directory", type=Path, help="holds data and logs; the same on all machines"
    )
    parser.add_argument("host", help="this machine's name in the lists")
    parser.add_argument("actions", nargs="+", choices=ACTIONS)
    parser.add_argument("--wait-seconds", type=float, default=540, help="limits each wait-for-*")
    run = parser.add_argument_group("a new run, which deletes the previous one's data and logs")
    run.add_argument("--profile", choices=read_profiles())
    for name in ("servers", "spares", "generators", "blob-stores", "profiled-hosts"):
        run.add_argument(f"--{name}", type=split_hosts, default=[], metavar="HOST,...")
    run.add_argument("--output-directory", type=os.path.abspath)
    run.add_argument("--base-port", type=int, default=7400)
    run.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    run.add_argument("--bench-option", dest="bench_options", action="append", default=[])
    arguments = parser.parse_args()
    if arguments.profile:
        for name in ("servers", "generators", "blob_stores", "output_directory"):
            if not getattr(arguments, name):
                parser.error(f"--profile needs --{name.replace('_', '-')}")
        if len(arguments.blob_stores) % 4:
            parser.error(f"--blob-stores has {len(arguments.blob_stores)} hosts, not 4, 8, 12, ...")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    work_directory = arguments.directory.resolve() / arguments.host
    layout_file = work_directory / "layout.json"
    if arguments.profile:
        layout = Layout(**{field.name: getattr(arguments, field.name) for field in fields(Layout)})
        layout.get_role()
        if layout_file.exists():
            Machine(work_directory, 0).stop_services()
            shutil.rmtree(work_directory)
        work_directory.mkdir(parents=True)
        Path(layout.output_directory).mkdir(parents=True, exist_ok=True)
        layout_file.write_text(layout.format_json())
    elif not layout_file.exists():
        raise SystemExit(f"{work_directory} has no run; begin one with --profile")
    machine = Machine(work_directory, arguments.wait_seconds)
    for action in arguments.actions:
        ACTIONS[action](machine)


if __name__ == "__main__":
    main()
