"""Reads the files that the machines of one fleet run have collected."""

import bisect
import json
import lzma
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from layout import Layout

LOG_PATTERN = re.compile(r"(\d{4}-\S+) \[.*?\] (\w+ \w+ - .*?)(?: \[x(\d+)\])?$", re.MULTILINE)

# A longer pause between two seconds of the floor separates two measurements.
FLOOR_GAP_SECONDS = 5


@dataclass(frozen=True)
class Window:
    """A period, in Unix seconds."""

    name: str
    start: float
    end: float


@dataclass(frozen=True)
class LogLine:
    time: float
    text: str
    count: int


def read_text(file: Path) -> str:
    return lzma.decompress(file.read_bytes()).decode() if file.exists() else ""


class MachineResult:
    def __init__(self, directory: Path) -> None:
        layout = Layout.parse_json(read_text(directory / "layout.json.xz"))
        self.host, self.role = layout.host, layout.get_role()
        self.sample_seconds = layout.get_sample_seconds()
        self.start_time = float(read_text(directory / "start-time.txt.xz") or "nan")
        self.disk_read_rates = list(map(int, read_text(directory / "disk-floor.txt.xz").split()))
        log = read_text(directory / "main.log.xz")
        load = re.search(r"warming up for (\d+) s, then measuring for (\d+) s", log)
        self.load_seconds = (int(load[1]), int(load[2])) if load else None
        self.log = [
            LogLine(datetime.fromisoformat(time).timestamp(), text, int(count or 1))
            for time, text, count in LOG_PATTERN.findall(log)
        ]
        self.samples: list[dict[str, float]] = []
        for line in re.findall(r"^\{.*\}$", read_text(directory / "samples.log.xz"), re.MULTILINE):
            self.samples.append((self.samples[-1] if self.samples else {}) | json.loads(line))
        self.times = [sample["time"] for sample in self.samples]

    def get_samples(self, window: Window) -> list[dict[str, float]]:
        """Includes the samples just outside the window, so that a short one has two."""
        first = max(0, bisect.bisect_right(self.times, window.start) - 1)
        return self.samples[first : bisect.bisect_left(self.times, window.end) + 1]

    def compute_rates(self, window: Window) -> dict[str, float]:
        """Returns each counter's increase per second."""
        samples = self.get_samples(window)
        if len(samples) < 2:
            return {}
        first, last = samples[0], samples[-1]
        seconds = last["time"] - first["time"]
        return {name: (value - first.get(name, 0)) / seconds for name, value in last.items()}

    def get_last_answer_time(self) -> float:
        return self.samples[-1].get("metrics_time", 0) if self.samples else 0

    def is_lost_by(self, time: float) -> bool:
        return self.get_last_answer_time() < time - self.sample_seconds - 3

    def is_serving(self, window: Window) -> bool:
        return self.start_time < window.start and not self.is_lost_by(window.end)

    def find_log_times(self, text: str, window: Window) -> list[float]:
        times = (line.time for line in self.log if text in line.text)
        return [time for time in times if window.start <= time < window.end]


def sum_matching(values: dict[str, float], pattern: str) -> float:
    return sum(value for name, value in values.items() if re.match(pattern, name))


def get_quantile(values: Iterable[float], ratio: float) -> float:
    ordered = sorted(values)
    return ordered[round(ratio * (len(ordered) - 1))]


@dataclass
class Floor:
    """The lookups of one measurement of the network's floor."""

    start: int
    sent_count: int = 0
    max_ms: float = 0
    bins: Counter[int] = field(default_factory=Counter)

    def get_percentile_ms(self, percent: float) -> float:
        """An unanswered lookup counts as infinitely slow."""
        count = 0
        for index in sorted(self.bins):
            count += self.bins[index]
            if count >= percent / 100 * self.sent_count:
                return (index + 1) / 10
        return float("inf")


def read_floors(files: Sequence[Path]) -> list[Floor]:
    """Leaves out the seconds in which over a tenth of the clients were not sending."""
    lines_by_second = defaultdict(list)
    for text in {read_text(file) for file in files}:
        for time, *values in map(str.split, text.splitlines()):
            lines_by_second[int(time)].append(values)
    client_count = max(map(len, lines_by_second.values()), default=0)
    floors: list[Floor] = []
    previous_second = 0
    for second, lines in sorted(lines_by_second.items()):
        if len(lines) < 0.9 * client_count:
            continue
        if second - previous_second > FLOOR_GAP_SECONDS:
            floors.append(Floor(second))
        previous_second = second
        for sent_count, max_micros, *bins in lines:
            floors[-1].sent_count += int(sent_count)
            floors[-1].max_ms = max(floors[-1].max_ms, int(max_micros) / 1000)
            pairs = (pair.split(":") for pair in bins)
            floors[-1].bins.update({int(index): int(count) for index, count in pairs})
    return floors
