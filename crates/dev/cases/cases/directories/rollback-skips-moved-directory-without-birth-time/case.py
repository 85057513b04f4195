import os
import subprocess

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, work_directory

mount = work_directory / "mount"
mount.mkdir()
subprocess.run(["mount", "-t", "tmpfs" if IS_CONTROL else "ramfs", "-o", "mode=777", "none", mount], check=True)
os.environ["SCRATCH"] = str(mount)
compare_launchers("moved", "cd $SCRATCH; rm -rf old new; mkdir old", """
    0 sh echo line >> $SCRATCH/old/log
    await 1
    0 sh cp $SCRATCH/old/log log
    """, [("stderr", "cd $SCRATCH; mv old new; ln -s new old", "kill")], "never")
subprocess.run(["umount", "--lazy", mount], check=True)
exit_with_result()
