"""Once ready/N exists, moves data/N to archive/N, or copies it if argv[1] is "copy"."""
import os
import shutil
import sys
import time

transfer_file, deadline = shutil.copy if sys.argv[1] == "copy" else os.rename, time.monotonic() + 40
for step in range(240):
    while not os.path.exists(f"ready/{step}"):
        if time.monotonic() > deadline or os.path.exists("ended") and not os.path.exists(f"ready/{step}"):
            sys.exit()
        time.sleep(0.0001)
    transfer_file(f"data/{step}", f"archive/{step}")
