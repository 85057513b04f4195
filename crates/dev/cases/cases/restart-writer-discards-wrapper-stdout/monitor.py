"""Prints 150 lines. It holds sys.argv[1] MiB of memory."""
import sys
import time

memory = b"x" * (int(sys.argv[1]) << 20)
for index in range(150):
    print(f"monitor {index + 1}", flush=True)
    time.sleep(0.02)
