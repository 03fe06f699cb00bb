"""The machines of a fleet run, as one of them sees it."""

import functools
import json
import tomllib
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
SEED_COUNT = 3

# Offsets from the base port. A server listens on the base port itself.
HTTP_PORT = 80
COORDINATOR_PORT = 90
FLOOR_PORT = 91
FIRST_BLOB_STORE_PORT = 100


@functools.cache
def read_profiles() -> dict[str, Any]:
    return tomllib.loads((ROOT / "fleet/profiles.toml").read_text())


@dataclass(frozen=True)
class Layout:
    host: str
    profile: str
    servers: list[str]
    spares: list[str]
    generators: list[str]
    blob_stores: list[str]
    profiled_hosts: list[str]
    base_port: int
    output_directory: str
    settings: list[str]
    bench_options: list[str]

    @staticmethod
    def parse_json(text: str) -> "Layout":
        return Layout(**json.loads(text))

    def format_json(self) -> str:
        return json.dumps(asdict(self))

    def get_role(self) -> str:
        hosts_by_role = {
            "server": self.servers,
            "spare": self.spares,
            "generator": self.generators,
            "blob_store": self.blob_stores,
        }
        roles = [role for role, hosts in hosts_by_role.items() if self.host in hosts]
        if len(roles) != 1:
            raise SystemExit(f"Host {self.host} must be in exactly one list, but is in {roles}")
        return roles[0]

    def get_sample_seconds(self) -> int:
        return int(read_profiles().get(self.profile, {}).get("sample_seconds", 1))

    def get_listen_host(self) -> str:
        """Each loopback address stands for a machine of its own."""
        return self.host if self.host.startswith("127.") else "0.0.0.0"

    def get_local_url(self, port: int) -> str:
        return f"http://{self.get_listen_host().replace('0.0.0.0', '127.0.0.1')}:{port}"

    def format_seeds(self) -> str:
        return ",".join(f"{host}:{self.base_port}" for host in self.servers[:SEED_COUNT])

    def get_blob_store_port(self, host: str) -> int:
        """The ports differ, because in a rehearsal MinIO takes all addresses for its own."""
        return self.base_port + FIRST_BLOB_STORE_PORT + self.blob_stores.index(host)

    def list_blob_store_urls(self) -> list[str]:
        return [f"http://{host}:{self.get_blob_store_port(host)}" for host in self.blob_stores]
