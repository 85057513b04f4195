"""A loop-mounted file system that can lose power. Needs root and a private mount namespace."""
import fcntl
import os
import pathlib
import signal
import struct
import subprocess
import time

FS_IOC_SHUTDOWN = 0x8004587D
# The journal is committed, as by its periodic commit or any fsync; dirty data pages are lost.
SHUTDOWN_WITH_LOG_FLUSH = 1
LOOP_DEVICE_MAJOR = 7
MPIEXEC_LAUNCHER = ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "2"]


class LoopFileSystem:
    def __init__(self, work_directory, kind):
        self.image, self.mount_point = (pathlib.Path(work_directory, f"{kind}.{suffix}") for suffix in ("image", "mount"))
        self.mount_point.mkdir()
        subprocess.run(["truncate", "-s", "1G", self.image], check=True)
        subprocess.run([f"mkfs.{kind}", "-q", self.image], check=True)
        self.mount_image()

    def mount_image(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.mount_point], check=True)

    def cut_power(self):
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        assert self.mount_point.is_mount() and os.major(os.fstat(descriptor).st_dev) == LOOP_DEVICE_MAJOR
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITH_LOG_FLUSH))
        os.close(descriptor)

    def crash_job(self, command, is_crash_due):
        """Runs `command` until `is_crash_due()`, cuts the power unless CONTROL is set, kills it, and remounts."""
        subprocess.run(["sync", "--file-system", self.mount_point], check=True)
        job = subprocess.Popen(command, cwd=self.mount_point, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
                               stderr=subprocess.DEVNULL, start_new_session=True)
        try:
            deadline = time.monotonic() + 30
            while not is_crash_due():
                assert job.poll() is None and time.monotonic() < deadline, "is_crash_due() has not become true"
                time.sleep(0.0001)
            if not os.environ.get("CONTROL"):
                self.cut_power()
        finally:
            os.killpg(job.pid, signal.SIGKILL)
            job.wait()
        for _ in range(100):
            if subprocess.run(["umount", self.mount_point], stderr=subprocess.DEVNULL, check=False).returncode == 0:
                return self.mount_image()
            time.sleep(0.1)
        raise TimeoutError(f"{self.mount_point} is still busy after 10 s")

    def run_job(self, command):
        return subprocess.run(command, cwd=self.mount_point, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                              timeout=30, check=False)
