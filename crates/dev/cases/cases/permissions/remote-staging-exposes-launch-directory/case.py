"""The program writes to its scratch directory on a second file system, and at its end runs `rm -rf` on that directory.
Either a node fails between the two, or the directory is in $TMPDIR and the write goes through a symbolic link.
The control kills no node and does not use the link. Needs root, for a mount namespace."""
import os
import pathlib
import subprocess

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

# Paths below /tmp are not staged. The mount exists only in this process's mount namespace.
mount_point = pathlib.Path("/media")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16M", "tmpfs", mount_point], check=True)

for label, command in [("remove", "rm -rf {0}"), ("copy", "tar -cf - -C {0} . | tar -tf - | sort")]:
    scratch_directory = mount_point / label
    compare_launchers(
        label, f"mkdir -p input {scratch_directory}; echo user data > input/grid; echo user data > notes",
        f"0 put {scratch_directory}/spill wc 0 10 1\n0 put result wc 0 10 2\nawait 1\n0 sh {command.format(scratch_directory)}",
        [("stdout", "true", *([] if IS_CONTROL else ["kill"]))])

os.environ["TMPDIR"] = str(mount_point)
compare_launchers(
    "no_fault", "mkdir -p input $TMPDIR/work; echo user data > input/grid; echo user data > notes; ln -s $TMPDIR/work scratch",
    f"0 put {mount_point / 'work' if IS_CONTROL else 'scratch'}/spill wc 0 10 1\n0 put result wc 0 10 2\n0 sh rm -rf {mount_point}/work")
exit_with_result()
