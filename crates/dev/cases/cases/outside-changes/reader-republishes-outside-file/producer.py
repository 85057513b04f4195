"""Replaces the files DIRECTORY/N atomically for 80 s, one per millisecond, and then creates the file "stop"."""
import os
import random
import sys
import time

directory, deadline = sys.argv[1], time.monotonic() + 80
while time.monotonic() < deadline and not os.path.exists("stop"):
    with open("temporary", "w") as file:
        file.write(f"{time.monotonic_ns()}\n")
    os.rename("temporary", f"{directory}/{random.randrange(20)}")
    time.sleep(0.001)
open("stop", "w").close()
