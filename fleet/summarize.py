#!/usr/bin/env python3
"""Prints where the time of a fleet run went, as Markdown: summarize.py DIRECTORY PROFILE

DIRECTORY holds the output directories of all machines, at any depth.
"""

import itertools
import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from statistics import mean, median
from typing import Any

from results import MachineResult, Window, get_quantile, read_floors, read_text, sum_matching

QUANTILES = (0.5, 0.9, 1)
FAILOVER_SECONDS = 10
THREAD_PATTERN = re.compile(r'lodestar_thread_cpu_seconds_total\{group="(.*)"\}|thread/(.*)')

# Each figure is the sum of the rates of the counters that match a pattern, times a factor.
MACHINE_FIGURES = {
    "cores: the process": ("process/cpu", 1),
    "cores: all computing": ("cpu/(user|nice|system|irq|softirq)", 1),
    "cores: stolen": ("cpu/steal", 1),
    "cores: idle": ("cpu/idle", 1),
    "cores: waiting for the disk": ("cpu/iowait", 1),
    "cores that shards waited for": ('lodestar_thread_run_queue.*"shards"', 1),
    "cores that streams waited for": ('lodestar_thread_run_queue.*"streams"', 1),
    "cores that the WAL waited for": ('lodestar_thread_run_queue.*"wal"', 1),
    "writes/s": ("lodestar_writes_total", 1),
    "disk busy, %": ("disk/.*/busy_ms", 0.1),
    "disk reads/s": ("disk/.*/reads", 1),
    "disk read MB/s": ("disk/.*/read_sectors", 512e-6),
    "disk written MB/s": ("disk/.*/written_sectors", 512e-6),
    "index misses/s": ("lodestar_index_misses_total", 1),
    "allocated MB/s": ("jvm_allocated", 1e-6),
    "collector cycles/s": ("jvm_gc.*Cycles", 1),
    "compacted files/min": ("lodestar_history_compacted_files_total", 60),
}
EXPLANATORY_FIGURES = ("cores: stolen", "cores: idle", "disk busy, %", "writes/s")


def format_value(value: object) -> str:
    if isinstance(value, float):
        return (
            f"{value:,.0f}"
            if abs(value) >= 100
            else f"{value:.3g}"
            if abs(value) >= 1
            else f"{value:.2f}"
        )
    return f"{value:,}" if isinstance(value, int) else str(value)


def print_table(header: list[str], rows: Iterable[Iterable[object]]) -> None:
    print("\n| " + " | ".join(header) + " |\n" + "|---" * len(header) + "|")
    for row in rows:
        print("| " + " | ".join(map(format_value, row)) + " |")


def compute_figures(machine: MachineResult, window: Window) -> dict[str, float]:
    rates = machine.compute_rates(window)
    figures = {
        name: factor * sum_matching(rates, pattern)
        for name, (pattern, factor) in MACHINE_FIGURES.items()
    }
    for name, rate in sorted(rates.items()):
        if match := THREAD_PATTERN.match(name):
            figures[f"cores of the threads: {match[1] or match[2]}"] = rate
        elif match := re.match("network/(.*)/(.*)_(bytes|packets)", name):
            unit, factor = ("MB", 1e-6) if match[3] == "bytes" else ("packets", 1)
            figures[f"{match[1]}: {match[2]} {unit}/s"] = rate * factor
    return figures


def is_reading_streams(machine: MachineResult, window: Window) -> bool:
    """Reads of history do not count, which run on the clients' I/O threads."""
    rates = machine.compute_rates(window)
    byte_rate = max(rate for name, rate in rates.items() if name.endswith("/received_bytes"))
    return byte_rate > 3e6 and sum_matching(rates, "thread/(lodestar-io|HttpClient)") < 0.02


class Summary:
    def __init__(self, directory: Path, profile: str) -> None:
        # A later copy of the same machine's results replaces an earlier one.
        files = sorted(
            directory.glob(f"**/{profile}/layout.json.xz"), key=lambda f: f.stat().st_mtime
        )
        machines = {m.host: m for m in (MachineResult(file.parent) for file in files)}
        self.machines = list(machines.values())
        self.nodes = [m for m in self.machines if m.role in ("server", "spare") and m.log]
        self.servers = [m for m in self.nodes if m.role == "server"]
        self.spares = [m for m in self.nodes if m.role == "spare"]
        report_file = next(directory.glob(f"**/{profile}/report.json.xz"), None)
        self.report: dict[str, Any] = json.loads(read_text(report_file)) if report_file else {}
        starts = [(p["name"], p["start_unix_millis"] / 1e3) for p in self.report.get("phases", [])]
        self.phases = [
            Window(name, start, end)
            for (name, start), (_, end) in itertools.pairwise(
                starts or self.estimate_phase_starts()
            )
        ]
        self.run = Window("run", self.phases[0].start, self.phases[-1].end)
        self.measurement = self.find_phase("measurement")
        floors = read_floors(list(directory.glob("**/floor-*.txt.xz")))
        self.floors = [floor for floor in floors if floor.start < self.run.start][-1:]
        self.floors += [floor for floor in floors if floor.start > self.run.start][:1]
        self.lost_nodes = [m for m in self.nodes if m.is_lost_by(self.run.end)]
        loss_times = [m.get_last_answer_time() + m.sample_seconds / 2 for m in self.lost_nodes]
        self.loss_time = min(loss_times, default=self.run.end)
        self.join_time = min((spare.start_time for spare in self.spares), default=self.run.end)

    def estimate_phase_starts(self) -> list[tuple[str, float]]:
        """An aborted run has no report, but the servers' counters show when its load began."""

        def find_first_time(pattern: str) -> float:
            samples = (sample for machine in self.servers for sample in machine.samples)
            return min((s["time"] for s in samples if sum_matching(s, pattern)), default=end)

        end = median(machine.get_last_answer_time() for machine in self.servers)
        starts = [("table_creation", find_first_time("lodestar_replicas$") - 1)]
        starts += [("preload", find_first_time("lodestar_writes_total"))]
        for warmup, duration in (m.load_seconds for m in self.machines if m.load_seconds):
            start = find_first_time("lodestar_lookups_total")
            starts += [("warmup", start), ("measurement", start + warmup)]
            starts += [("rest", start + warmup + duration)]
        return [(name, start) for name, start in starts if start < end] + [("end", end)]

    def find_phase(self, name: str) -> Window:
        missing = Window(name, self.run.end, self.run.end)
        return next((phase for phase in self.phases if phase.name == name), missing)

    def to_second(self, time: float) -> int:
        return round(time - self.measurement.start)

    def print_outcome(self) -> None:
        print("Times are seconds since the end of the warm-up.")
        names = [
            "failure",
            "violation_count",
            "unchecked_result_count",
            "compared_replica_count",
            "failed_request_count",
            "max_request_stall_ms",
            "preload_rows_per_second",
            "history_query_max_ms",
            "slowest_cold_reader_changes_per_second",
            "errors",
        ]
        rows = [[name, self.report.get(name, "no report")] for name in names]
        losses = {m.host: self.to_second(m.get_last_answer_time()) for m in self.lost_nodes}
        rows.append(["last answers of lost servers", losses])
        for name in ("index_disk_bytes", "wal_bytes", "disk_free_bytes"):
            sizes = [
                m.get_samples(self.measurement)[0].get(f"lodestar_{name}", 0) for m in self.servers
            ]
            rows.append([f"{name} of the median server at 0 s", round(median(sizes))])
        disk_rates = zip(*(m.disk_read_rates for m in self.servers), strict=True)
        for depth, rates in zip((1, 64), disk_rates, strict=False):
            label = f"random reads/s of an idle disk at depth {depth}: lowest; 10%; median"
            rows.append([label, "; ".join(f"{get_quantile(rates, q):,}" for q in (0, 0.1, 0.5))])
        print_table(["Result", "Value"], rows)
        print_table(
            ["Phase", "Start", "Seconds"],
            ([p.name, self.to_second(p.start), p.end - p.start] for p in self.phases),
        )

    def print_latencies(self) -> None:
        print_table(
            ["Floor at", "p50, ms", "p99", "p99.9", "Slowest"],
            (
                [self.to_second(f.start), *map(f.get_percentile_ms, (50, 99, 99.9)), f.max_ms]
                for f in self.floors
            ),
        )
        periods = [(f"interval {i + 1}", p) for i, p in enumerate(self.report.get("intervals", []))]
        periods += [(f"step {step['rate']:,}", step) for step in self.report.get("steps", [])]
        names = [
            "writes_per_second",
            "write_p50_ms",
            "write_p99_ms",
            "lookup_p50_ms",
            "lookup_p99_ms",
            "delivery_p99_ms",
            "median_reader_p99_ms",
            "history_lag_seconds",
            "failed_request_count",
            "dispatch_lag_p99_ms",
            "request_backlog_seconds",
            "reader_backlog_seconds",
        ]
        rows = []
        for label, period in periods:
            period["median_reader_p99_ms"] = median(
                period.get("delivery_p99_ms_by_reader", {}).values() or [float("nan")]
            )
            ratios = [
                period[f"lookup_p{p}_ms"] / mean(f.get_percentile_ms(p) for f in self.floors)
                for p in (50, 99)
                if self.floors
            ]
            rows.append([label, *(period.get(name, "") for name in names), *ratios])
        print_table(["Period", *names, "lookup p50 / floor", "p99 / floor"], rows)
        stages = {
            f"{label}: {kind}": millis
            for label, period in periods
            for kind, millis in sorted(period["stages_ms"].items())
        }
        names = list(dict.fromkeys(name for millis in stages.values() for name in millis))
        print_table(
            ["Mean ms", *names],
            (
                [label, *(millis.get(name, "") for name in names)]
                for label, millis in stages.items()
            ),
        )

    def print_stalls(self) -> None:
        requests = self.report.get("request_stall_ms_by_second", [])
        deliveries = self.report.get("reader_stall_ms_by_second", [])
        rows = []
        for start in range(0, len(requests), 15):
            seconds = range(start, min(start + 15, len(requests)))
            excesses = [deliveries[second] - requests[second] for second in seconds]
            slowest = max(requests[second] for second in seconds)
            late_count = sum(excess > 1000 for excess in excesses)
            rows.append([start, slowest, median(excesses), max(excesses), late_count])
        header = [
            "15 s from",
            "Slowest request, ms",
            "Slowest delivery minus it, per second: median",
        ]
        print_table([*header, "Highest", "Seconds above 1 s"], rows)

    def list_usage_windows(self) -> list[Window]:
        start, end = self.measurement.start, self.measurement.end
        loss, join = min(self.loss_time, end), min(self.join_time, end)
        windows = [self.find_phase("preload"), Window("steady", start, min(loss, join))]
        windows += [Window("after the loss", loss, join), Window("after the join", join, end)]
        windows += [phase for phase in self.phases if phase.name.startswith("step")]
        return [window for window in windows if window.end - window.start > 3]

    def print_usage(self, title: str, select: Callable[[MachineResult, Window], bool]) -> None:
        windows = self.list_usage_windows()
        columns = [[compute_figures(m, w) for m in self.machines if select(m, w)] for w in windows]
        rows = []
        for name in dict.fromkeys(n for column in columns for figures in column for n in figures):
            cells = [[figures.get(name, 0.0) for figures in column] or [0.0] for column in columns]
            if max(map(max, cells)) >= 0.02:
                texts = ([format_value(get_quantile(c, q)) for q in QUANTILES] for c in cells)
                rows.append([name, *map("; ".join, texts)])
        print_table([f"{title}: median; 90%; highest", *(window.name for window in windows)], rows)

    def print_cpu_per_write(self) -> None:
        windows = self.list_usage_windows()
        columns: list[dict[str, float]] = [defaultdict(float) for _ in windows]
        for window, totals in zip(windows, columns, strict=True):
            for machine in self.nodes:
                for name, value in compute_figures(machine, window).items():
                    totals[name] += value
        names = sorted({n for totals in columns for n in totals if re.search("threads|process", n)})
        print_table(
            ["Servers' CPU µs per write", *(window.name for window in windows)],
            (
                [name.split(": ")[1], *(1e6 * t[name] / max(1, t["writes/s"]) for t in columns)]
                for name in names
            ),
        )

    def describe_completion(
        self, name: str, work_name: str, periods: dict[MachineResult, tuple[float, float, float]]
    ) -> list[object]:
        """Each machine has a start, an end and an amount of work. Compares the last with the rest."""
        if not periods:
            return [name, 0]
        seconds = {machine: end - start for machine, (start, end, _) in periods.items()}
        last = max(seconds, key=seconds.__getitem__)
        window = Window(name, *periods[last][:2])
        figures = {m: compute_figures(m, window) | {work_name: periods[m][2]} for m in periods}
        comparisons = [
            f"{figure} {format_value(figures[last][figure])}"
            f" ({format_value(median(values[figure] for values in figures.values()))})"
            for figure in (work_name, *EXPLANATORY_FIGURES)
        ]
        quantiles = [get_quantile(seconds.values(), ratio) for ratio in QUANTILES]
        reason = f"{last.host}: {'; '.join(comparisons)}"
        return [name, len(periods), self.to_second(window.start), *quantiles, reason]

    def find_join_periods(self) -> dict[MachineResult, tuple[float, float, float]]:
        window = Window("join", 0, self.run.end)
        return {
            machine: (machine.start_time, ready_times[0], started_times[0] - machine.start_time)
            for machine in self.nodes
            if (ready_times := machine.find_log_times(" is ready", window))
            and (started_times := machine.find_log_times("Listening on", window))
        }

    def find_election_periods(
        self, window: Window
    ) -> dict[MachineResult, tuple[float, float, float]]:
        """A machine is done at the sample after which its counts of leaders stop changing."""
        periods = {}
        for machine in self.nodes:
            samples = machine.get_samples(window)
            names = ("lodestar_leaders", "lodestar_replicas_leaderless", "lodestar_elections_total")
            times = [
                later["metrics_time"]
                for sample, later in itertools.pairwise(samples)
                if any(sample.get(name) != later.get(name) for name in names)
            ]
            if times:
                gain = samples[-1]["lodestar_leaders"] - samples[0].get("lodestar_leaders", 0)
                periods[machine] = (window.start, times[-1], gain)
        return periods

    def find_copy_periods(self, window: Window) -> dict[MachineResult, tuple[float, float, float]]:
        """The copies begin with the first change of placement in the window."""
        starts = [t for m in self.nodes for t in m.find_log_times("Changing the replicas", window)]
        return {
            machine: (min(starts), times[-1], float(len(times)))
            for machine in self.nodes
            if starts and (times := machine.find_log_times("was filled from", window))
        }

    def find_tiering_periods(self) -> dict[MachineResult, tuple[float, float, float]]:
        """Returns each server's longest wait from a change to its publication, until the next."""
        periods = {}
        for machine in self.servers:
            lags = [
                (lag, sample["metrics_time"])
                for sample in machine.get_samples(self.measurement)
                for name, lag in sample.items()
                if name.startswith("lodestar_history_lag_seconds")
            ]
            if lags:
                lag, time = max(lags)
                rates = machine.compute_rates(Window("tiering", time - lag, time))
                periods[machine] = (time - lag, time, sum_matching(rates, '.*cpu.*"tiering"'))
        return periods

    def find_catch_up_periods(self) -> dict[MachineResult, tuple[float, float, float]]:
        """Returns how long each generator's live readers kept receiving after the load."""
        window = next((p for p in self.phases if p.start >= self.measurement.end), self.run)
        periods = {}
        for machine in (m for m in self.machines if m.role == "generator"):
            times = [
                later["time"]
                for sample, later in itertools.pairwise(machine.get_samples(window))
                if is_reading_streams(machine, Window("", sample["time"], later["time"]))
            ]
            rates = machine.compute_rates(self.measurement)
            end = max(times, default=window.start)
            periods[machine] = (window.start, end, rates.get("thread/receiver", 0))
        return periods

    def print_completions(self) -> None:
        creation = Window("creation", self.run.start, self.find_phase("preload").start + 1)
        failover = Window("failover", self.loss_time, self.loss_time + FAILOVER_SECONDS)
        repair_end = self.join_time if self.join_time > self.loss_time else self.run.end
        repair = Window("repair", self.loss_time, repair_end)
        growth = Window("growth", self.join_time, self.run.end)
        phases = [
            ("Joining", "seconds until the JVM listened", self.find_join_periods()),
            ("Table creation, by samples", "leaders", self.find_election_periods(creation)),
            ("Failover, by samples", "new leaders", self.find_election_periods(failover)),
            ("Repair", "indexes filled", self.find_copy_periods(repair)),
            ("Moves to new servers", "indexes filled", self.find_copy_periods(growth)),
            ("Readers after the load", "cores for receiving", self.find_catch_up_periods()),
            ("Slowest tiering round", "cores for tiering", self.find_tiering_periods()),
        ]
        header = ["Phase", "Machines", "Start", "Half done after, s", "90%", "Last"]
        print_table(
            [*header, "The last machine (and the median) meanwhile"],
            (self.describe_completion(*phase) for phase in phases),
        )

    def print_messages(self) -> None:
        counts: Counter[str] = Counter()
        hosts, times = defaultdict(set), defaultdict(list)
        for machine in self.nodes:
            for line in machine.log:
                message = re.sub(r"(\S*\d\S* ?)+", "N ", line.text)[:80]
                counts[message] += line.count
                hosts[message].add(machine.host)
                times[message].append(self.to_second(line.time))
        print_table(
            ["Servers' messages", "Count", "Machines", "First", "Last"],
            (
                [m, n, len(hosts[m]), min(times[m]), max(times[m])]
                for m, n in counts.most_common(40)
            ),
        )


def main() -> None:
    if len(sys.argv) != 3:
        raise SystemExit(__doc__)
    summary = Summary(Path(sys.argv[1]), sys.argv[2])
    summary.print_outcome()
    summary.print_latencies()
    summary.print_stalls()
    summary.print_cpu_per_write()
    summary.print_usage("Servers", MachineResult.is_serving)
    summary.print_usage("Generators", lambda machine, _: machine.role == "generator")
    summary.print_usage("Blob store", lambda machine, _: machine.role == "blob_store")
    summary.print_completions()
    summary.print_messages()


if __name__ == "__main__":
    main()
