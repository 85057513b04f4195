"""Compares the file that two NFS clients extend in turns with its expected content. sys.argv[1] is the variant."""

import os
import sys

import nfs_site

EXPECTED = b"header\n" + (b"A" * 100 + b"B" * 100) * 16


def count_wrong_bytes(directory):
    actual = (directory / "table.bin").read_bytes()
    return sum(left != right for left, right in zip(EXPECTED, actual)) + abs(len(EXPECTED) - len(actual))


command = f"./model {sys.argv[1]}"
hosts = nfs_site.create_hosts(3)
plain, protected = (nfs_site.create_launch_directory(f"{name}-{os.getpid()}") for name in ("plain", "protected"))
for directory in (plain, protected):
    (directory / "table.bin").write_text("header\n")
    os.chown(directory / "table.bin", nfs_site.USER_ID, nfs_site.USER_ID)
result = nfs_site.run_mpiexec(hosts[:2], plain.name, command)
assert result.returncode == 0 and count_wrong_bytes(plain) == 0, f"the mpiexec run is wrong: {result}"
interval = "never" if nfs_site.IS_CONTROL else "500ms"
options = f"--ranks 2 --parity 1 --spares 0 --failure-timeout 15s --checkpoint-interval {interval}"
job = nfs_site.SiteJob(hosts, protected.name, f"{options} -- {command}")
statuses = job.wait_for_exit(150)
assert set(statuses) == {0}, f"statuses={statuses}: {job.read_stream('stderr')}"
wrong_byte_count, epoch_count = count_wrong_bytes(protected), len(job.read_events("epoch_saved"))
print(f"{command}: {wrong_byte_count} wrong bytes of {len(EXPECTED)} after {epoch_count} epochs, expected 0")
assert nfs_site.IS_CONTROL or wrong_byte_count or epoch_count >= 2, f"epoch_count={epoch_count}, expected at least 2"
sys.exit(wrong_byte_count > 0)
