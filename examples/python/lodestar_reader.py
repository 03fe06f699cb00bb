#!/usr/bin/env python3
"""Looks up rows and reads a change stream over Lodestar's HTTP API, with the standard library."""

import argparse
import copy
import http.client
import itertools
import json
import ssl
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

# An idle stream sends a position every 5 s, so a longer silence means that the node is gone.
TIMEOUT_SECONDS = 40
MAX_FAILURE_COUNT = 30


class Table:
    """A table that is reached through any of several nodes."""

    def __init__(
        self, node_urls: Iterable[str], name: str, credentials_directory: Path | None = None
    ) -> None:
        self.node_urls = itertools.cycle(node_urls)
        self.node_url = next(self.node_urls)
        self.name = name
        self.failure_count = 0
        self.headers = {"Content-Type": "application/json"}
        self.tls_context: ssl.SSLContext | None = None
        if credentials_directory:
            self.tls_context = ssl.create_default_context(cafile=credentials_directory / "ca.crt")
            token = (credentials_directory / "token").read_text().strip()
            self.headers["Authorization"] = f"Bearer {token}"

    def lookup_row(self, key: JsonObject) -> JsonObject | None:
        """Returns the row of a primary key as a dictionary, or None."""
        while True:
            try:
                with self._send_request("lookup", json.dumps(key).encode()) as response:
                    row: JsonObject | None = json.load(response)["row"]
                    return row
            except (OSError, http.client.HTTPException) as error:
                self._switch_node(error)

    def read_changes(self, start: str = "earliest", follow: bool = False) -> Iterator[JsonObject]:
        """Yields each change once, in each bucket's offset order, across node failures.

        start is earliest, latest, an ISO 8601 time, a position or BUCKET:OFFSET,...
        Raises ValueError if the table has lost a change that was already yielded.
        """
        # An edited position loses its terms, so a stream resumes from the last position line.
        position = start
        # The changes that were yielded after that position, by bucket and offset.
        yielded: dict[tuple[int, int], JsonObject] = {}
        while True:
            query = {"from": position, "follow": str(follow).lower()}
            expected_repeats = set(yielded)
            try:
                with self._send_request("changes?" + urllib.parse.urlencode(query)) as response:
                    for record in read_json_lines(response):
                        self.failure_count = 0
                        if "position" in record:
                            position = record["position"]
                            yielded = {key: yielded[key] for key in expected_repeats}
                            continue
                        key = (record["bucket"], record["offset"])
                        if key not in expected_repeats:
                            yielded[key] = copy.deepcopy(record)
                            yield record
                        elif has_same_values(yielded[key], record):
                            expected_repeats.remove(key)
                        else:
                            raise ValueError(
                                f"bucket {key[0]} has another change at offset {key[1]}"
                                " than the one already read"
                            )
                if expected_repeats:
                    bucket, offset = min(expected_repeats)
                    raise ValueError(f"bucket {bucket} no longer has the change at offset {offset}")
                return
            except (OSError, http.client.HTTPException) as error:
                self._switch_node(error)

    def _send_request(self, action: str, body: bytes | None = None) -> http.client.HTTPResponse:
        url = f"{self.node_url}/v1/tables/{urllib.parse.quote(self.name, safe='')}/{action}"
        request = urllib.request.Request(url, body, self.headers)
        response: http.client.HTTPResponse = urllib.request.urlopen(
            request, timeout=TIMEOUT_SECONDS, context=self.tls_context
        )
        self.failure_count = 0
        return response

    def _switch_node(self, error: Exception) -> None:
        if isinstance(error, urllib.error.HTTPError) and error.code < 500:
            raise ValueError(json.load(error)["error"]) from None
        self.failure_count += 1
        if self.failure_count >= MAX_FAILURE_COUNT:
            raise error
        self.node_url = next(self.node_urls)
        time.sleep(0.5)


def has_same_values(first: object, second: object) -> bool:
    """Compares JSON values. Ignores a field that only one has, such as a column added since."""
    if isinstance(first, dict) and isinstance(second, dict):
        return all(has_same_values(first[name], second[name]) for name in first.keys() & second)
    return first == second


def read_json_lines(response: http.client.HTTPResponse) -> Iterator[JsonObject]:
    """Yields each complete line. Unlike readline, read1 raises when a chunked response is cut."""
    remainder = b""
    while data := response.read1(1 << 16):
        *lines, remainder = (remainder + data).split(b"\n")
        yield from map(json.loads, lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table")
    parser.add_argument("--urls", default="http://127.0.0.1:7480", help="comma-separated nodes")
    parser.add_argument("--credentials", type=Path, help="a directory with ca.crt and token")
    parser.add_argument(
        "--key", type=json.loads, help="looks up this key instead of reading changes"
    )
    parser.add_argument("--follow", action="store_true", help="waits for new changes")
    arguments = parser.parse_args()
    table = Table(arguments.urls.split(","), arguments.table, arguments.credentials)
    try:
        if arguments.key is not None:
            print(json.dumps(table.lookup_row(arguments.key)))
        else:
            for change in table.read_changes(follow=arguments.follow):
                print(json.dumps(change), flush=True)
    except (ValueError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
