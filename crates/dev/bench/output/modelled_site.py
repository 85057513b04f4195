"""Emulated nodes, each with its own namespaces and its own client of a modelled file system."""
import array
import hashlib
import shutil
import subprocess
import sys
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

COUNTER_NAMES = [
    "written_bytes", "read_bytes", "cached_read_bytes", "server_requests", "kernel_requests",
]
Counters = dict[str, int]
Command = Sequence[str | Path]


@dataclass(frozen=True)
class Site:
    """The layout of a job, and the parameters of site/shared_file_system.c."""
    workers: int = 8
    ranks_per_node: int = 2
    parity: int = 2
    interval: str = "3s"
    failure_timeout: str = "2s"
    timeout_seconds: int = 240
    latency_ms: float = 1.0
    client_mb_per_s: float = 100.0
    total_mb_per_s: float = 350.0
    cache_mb: float = 1000.0
    has_write_back: int = 0
    kills: str = ""
    agent_options: str = ""

    @property
    def rank_count(self) -> int:
        return self.workers * self.ranks_per_node


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def compute_digest(paths: Iterable[Path]) -> str:
    digest = hashlib.sha1()
    for path in paths:
        with path.open("rb") as file:
            while block := file.read(1 << 20):
                digest.update(block)
    return digest.hexdigest()


class FileSystem:
    """An empty launch directory in `directory`, with `client_count` mounts."""

    def __init__(self, directory: Path, client_count: int, site: Site, is_traced: bool) -> None:
        self.backing, self.counter_path = directory / "backing", directory / "counters"
        self.mounts = [directory / f"client-{index}" for index in range(client_count)]
        for path in self.mounts + [self.backing / name for name in ("history", "restart", "logs")]:
            path.mkdir(parents=True)
        arguments = [self.backing, directory / "client-", client_count, self.counter_path,
                     site.latency_ms, site.client_mb_per_s, site.total_mb_per_s, site.cache_mb,
                     site.has_write_back, *([directory / "trace"] if is_traced else [])]
        self.process = subprocess.Popen(
            [directory.parent / "shared_file_system", *map(str, arguments)], stdout=subprocess.PIPE)
        assert self.process.stdout
        if not self.process.stdout.readline():
            sys.exit(f"cannot mount {client_count} FUSE clients in {directory}")

    def read_counters(self) -> list[Counters]:
        values, width = array.array("Q", self.counter_path.read_bytes()), len(COUNTER_NAMES)
        return [dict(zip(COUNTER_NAMES, values[start:start + width], strict=True))
                for start in range(0, len(values), width)]

    def drop_unsynced_writes(self, client: int) -> None:
        (self.mounts[client] / ".drop-unsynced-writes").exists()

    def measure_stored_bytes(self) -> int:
        """Counts each inode once, and skips those that are removed meanwhile."""
        result = subprocess.run(["du", "--summarize", "--block-size=1", self.backing],
                                capture_output=True, text=True, check=False)
        return int(result.stdout.split()[0])

    def compute_digests(self) -> dict[str, str]:
        return {str(path.relative_to(self.backing)): compute_digest([path])
                for path in self.backing.rglob("*")
                if ".respare" not in path.parts and path.is_file()}

    def remove(self) -> None:
        self.process.kill()
        self.process.wait()
        subprocess.run(["umount", "--lazy", *self.mounts], check=True)
        shutil.rmtree(self.backing)


def configure_host_network() -> None:
    """Gives mpiexec an interface other than `lo`."""
    run_shell("""mount -t sysfs sysfs /sys; hostname localhost; ip link set lo up
        ip link add bridge0 up type bridge; ip address add 10.77.0.254/24 dev bridge0""")


def get_ip_address(index: int) -> str:
    return f"10.77.0.{index + 1}"


def get_mac_address(index: int) -> str:
    return f"02:00:00:00:00:{index + 1:02x}"


def start_node(directory: Path, index: int, mount: Path, command: Command,
               stderr: BinaryIO) -> "subprocess.Popen[bytes]":
    """Runs `command` once a line arrives on the process's stdin. A SIGKILL to the returned process
    ends all processes of the node."""
    boot_id = directory / f"boot-id-{index}"
    boot_id.write_text(Path("/proc/sys/kernel/random/uuid").read_text())
    script = f"""echo; read -r _; exec > /dev/null; hostname node{index}
        mount -t sysfs sysfs /sys; mount -t tmpfs tmpfs /dev/shm; mount -t tmpfs tmpfs /tmp
        mount --bind {boot_id} /proc/sys/kernel/random/boot_id
        mount --bind {mount} {directory}/launch; cd {directory}/launch
        ip link set lo up; ip address add {get_ip_address(index)}/24 dev eth0
        ip link set eth0 address {get_mac_address(index)} addrgenmode none up
        ip -batch {directory}/neighbors; exec "$@" < /dev/null"""
    process = subprocess.Popen(
        ["unshare", "--net", "--uts", "--ipc", "--mount", "--pid", "--fork", "--kill-child",
         "--mount-proc", "sh", "-ec", script, "sh", directory.parent / "node_init", *command],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr)
    assert process.stdout
    process.stdout.readline()
    run_shell(f"ip link add {directory.name}p{index} master {directory.name} up type veth "
              f"peer name eth0 netns {process.pid}")
    return process


def start_nodes(directory: Path, file_system: FileSystem,
                command: Command) -> "list[subprocess.Popen[bytes]]":
    """Runs `command` on one node per client, with stderr in `directory`."""
    (directory / "launch").mkdir()
    # The namespaces of an earlier run can outlive it, and have the same addresses.
    run_shell(f"ip link add {directory.name} up type bridge")
    # All network namespaces of a host share the limit on dynamic neighbor entries.
    (directory / "neighbors").write_text("".join(
        f"neighbor replace {get_ip_address(index)} lladdr {get_mac_address(index)} dev eth0 "
        "nud permanent\n" for index in range(len(file_system.mounts))))
    with (directory / "stderr").open("ab") as stderr:
        nodes = [start_node(directory, index, mount, command, stderr)
                 for index, mount in enumerate(file_system.mounts)]
    for node in nodes:
        assert node.stdin
        node.stdin.write(b"\n")
        node.stdin.close()
    return nodes
