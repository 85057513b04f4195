"""Prints 150 lines. It holds sys.argv[1] MiB of memory."""
import os
import sys
import time

memory = b"x" * (int(sys.argv[1]) << 20)
for index in range(150):
    os.write(1, f"monitor {index + 1}\n".encode())
    time.sleep(0.02)
