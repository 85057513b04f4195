"""Draws operations for file_operations.c. It makes each in a directory of its own, to know which names exist."""
import contextlib
import os
import random
import re
import shlex
import subprocess
from pathlib import Path

TEMPORARY_DIRECTORY = "../../temporary"
SETUP = f"mkdir -p d/e f {TEMPORARY_DIRECTORY}; for name in a b d/a d/e/b f/c; do echo $name > $name; done"
OPERATION_COUNT = 60


class Generator:
    """The seed selects one of: links that are never written, links that are, and changes by the user."""

    def __init__(self, seed: int, root: Path) -> None:
        self.random = random.Random(seed)
        self.directory = root / "tree/run"
        self.directory.mkdir(parents=True)
        self.run_shell(SETUP)
        self.has_links, self.may_write_links, self.has_user = seed % 3 < 2, seed % 3 == 1, seed % 3 == 2
        self.interval = self.random.choice(["20ms", "100ms"] + ([] if self.has_user else ["never"]))
        self.operations: list[str] = []
        self.actions: list[tuple[str, ...]] = []
        # Rank 0 holds these, by slot.
        self.descriptors: dict[int, int] = {}
        # An open descriptor keeps each of these inode numbers from being used again.
        self.linked_inodes: dict[int, int] = {}
        # Those of them that a rename has separated from a temporary link. An open for writing stops the job.
        self.split_inodes: set[int] = set()
        self.has_linked_write = False
        choices = [*[self.add_write, self.add_read, self.add_rename, self.add_descriptor_call] * 3, *[self.add_removal] * 2,
                   self.add_directory_call, self.add_listing, self.add_mode_change, self.add_pause,
                   *[self.add_link] * 3 * self.has_links, *[self.add_user_action] * 3 * self.has_user]
        while len(self.operations) < OPERATION_COUNT:
            with contextlib.suppress(OSError, IndexError):
                self.random.choice(choices)()
        self.operations += [f"1 list {name}" for name in self.list_directories()] + [f"0 get {name}" for name in self.list_files()]
        for descriptor in [*self.descriptors.values(), *self.linked_inodes.values()]:
            os.close(descriptor)

    def run_shell(self, command: str) -> None:
        subprocess.run(["bash", "-ec", command], cwd=self.directory, check=True)

    def list_directories(self) -> list[str]:
        return [".", *sorted(str(path.relative_to(self.directory)) for path in self.directory.rglob("*") if path.is_dir())]

    def list_parents(self) -> list[str]:
        return self.list_directories() + [TEMPORARY_DIRECTORY] * self.has_links

    def list_files(self) -> list[str]:
        names = (os.path.normpath(f"{parent}/{name}") for parent in self.list_parents() for name in os.listdir(self.directory / parent))
        return sorted(name for name in names if (self.directory / name).is_file())

    def choose_name(self, existing_share: float) -> str:
        if self.random.random() < existing_share:
            return self.random.choice(self.list_files())
        return os.path.normpath(f"{self.random.choice(self.list_parents())}/{self.random.choice('abc')}")

    def choose_directory_name(self) -> str:
        return os.path.normpath(f"{self.random.choice(self.list_directories())}/{self.random.choice('def')}")

    def is_held(self, name: str) -> bool:
        path = self.directory / name
        inodes = {entry.stat().st_ino for entry in [path, *path.rglob("*")] if entry.exists()}
        return any(os.fstat(descriptor).st_ino in inodes for descriptor in self.descriptors.values())

    def add_operation(self, text: str, *names: str) -> None:
        """A temporary directory belongs to one node."""
        is_local = any(name.startswith(TEMPORARY_DIRECTORY) or self.is_held(name) for name in names) or not names
        self.operations.append(f"{0 if is_local else self.random.randrange(2)} {text}")

    def record_write(self, file: Path | int) -> bool:
        """Returns whether the program may write `file`."""
        is_linked = os.path.exists(file) and os.stat(file).st_ino in self.linked_inodes
        # Most such writes stop the job, so they come late.
        if is_linked and (not self.may_write_links or len(self.operations) < OPERATION_COUNT // 2):
            return False
        self.has_linked_write |= is_linked
        return True

    def add_write(self) -> None:
        name = self.choose_name(0.6)
        if self.record_write(self.directory / name):
            flags, length = self.random.choice(["wc", "wct", "wca", "+c"]), self.random.choice([1, 30, 70000])
            self.add_operation(f"put {name} {flags} 0 {length} {len(self.operations)}", name)
            (self.directory / name).touch()

    def add_read(self) -> None:
        name = self.choose_name(0.8)
        self.add_operation(f"{self.random.choice(['get', 'get', 'lstat'])} {name}", name)

    def add_listing(self) -> None:
        name = self.random.choice(self.list_directories())
        self.add_operation(f"{self.random.choice(['list', 'list', 'lstat'])} {name}", name)

    def add_rename(self) -> None:
        source, target = self.choose_name(1), self.choose_name(0.3)
        # The case rename-between-copied-links-removes-name has that bug.
        if source != target and (self.directory / target).exists() and (self.directory / source).samefile(self.directory / target):
            return
        self.add_operation(f"rename {source} {target}", source, target)
        status = (self.directory / source).stat()
        if status.st_nlink > 1 and source.startswith(TEMPORARY_DIRECTORY):
            self.split_inodes.add(status.st_ino)
        os.rename(self.directory / source, self.directory / target)

    def add_link(self) -> None:
        source, target = self.choose_name(1), self.choose_name(0)
        self.add_operation(f"link {source} {target}", source, target)
        os.link(self.directory / source, self.directory / target)
        if (inode := (self.directory / source).stat().st_ino) not in self.linked_inodes:
            self.linked_inodes[inode] = os.open(self.directory / source, os.O_PATH)

    def add_removal(self) -> None:
        name = self.choose_name(1)
        self.add_operation(f"unlink {name}", name)
        os.unlink(self.directory / name)

    def add_mode_change(self) -> None:
        name = self.random.choice(self.list_directories()[1:] + ([] if self.has_links else self.list_files()))
        self.add_operation(f"chmod {name} {self.random.choice(['0700', '0755'])}", name)

    def add_directory_call(self) -> None:
        call, name = self.random.choice(["mkdir", "rmdir", "rename"]), self.choose_directory_name()
        names = [self.random.choice(self.list_directories()[1:]), name] if call == "rename" else [name]
        self.add_operation(" ".join([call, *names]), *names)
        getattr(os, call)(*(self.directory / name for name in names))

    def add_descriptor_call(self) -> None:
        slot, call = self.random.randrange(2), self.random.choice(["write", "write", "read", "close"])
        if slot not in self.descriptors:
            name = self.choose_name(0.8)
            if (self.directory / name).exists() and (self.directory / name).stat().st_ino in self.split_inodes:
                return
            self.descriptors[slot] = os.open(self.directory / name, os.O_RDWR | os.O_CREAT)
            self.add_operation(f"open {slot} {name} {self.random.choice(['+c', '+ca'])}")
        elif call == "write":
            if self.record_write(self.descriptors[slot]):
                self.add_operation(f"write {slot} 20 {len(self.operations)}")
        else:
            self.add_operation(f"{call} {slot}")
            if call == "close":
                os.close(self.descriptors.pop(slot))

    def add_await(self, command: str) -> None:
        has_kill = self.random.random() < 0.3 and sum("kill" in action for action in self.actions) < 2
        self.actions.append(("stdout", command, *["kill"] * has_kill))
        self.operations.append(f"await {len(self.actions)}")

    def add_pause(self) -> None:
        if self.interval != "never" and self.random.random() < 0.3:
            self.add_await("true")
        else:
            self.operations.append(f"wait {self.random.choice([1, 10, 30])}")

    def add_user_action(self) -> None:
        """The user acts once the program's earlier calls are published, and leaves open files alone."""
        file, name, directory = self.choose_name(1), self.choose_name(0), self.random.choice(self.list_directories()[1:])
        # A name that the program has just used still has markers.
        recent_names = [word for line in self.operations[-4:] for word in line.split()[2:4] if re.fullmatch("[a-f/]+", word)]
        new_directory, text = self.choose_directory_name(), f"user {len(self.operations)}"
        if recent_names and self.random.random() < 0.6:
            recent = self.random.choice(recent_names)
            file, name, directory, new_directory = (file, name, recent, recent) if recent[-1] > "c" else (recent, recent, directory, new_directory)
        command = self.random.choice([
            f"echo {text} >> {file}", f"echo {text} > {file}", f"echo {text} > {name}", f"sed -i 1iuser {file}", f"rm {file}",
            f"mv {file} {name}", f"chmod 740 {file}", f"chmod {self.random.choice([700, 750])} {directory}", f"rm -r {directory}",
            f"mkdir {new_directory}", f"ln -sf {text.replace(' ', '-')} {name}", f"mv -T {directory} {new_directory}"])
        if not any(self.is_held(word) for word in shlex.split(command)[1:]):
            command = f"{command} 2> /dev/null || true"
            self.run_shell(command)
            self.add_await(command)
