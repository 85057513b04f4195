"""Prints one line per step with `print`. Usage: model.py LIBRARY_PATH buffered|flushed"""
import ctypes
import sys
import time

library = ctypes.CDLL(sys.argv[1])
first_step = ctypes.c_uint64(0)
assert library.respare_init() == 0 and library.respare_restore(ctypes.byref(first_step)) >= 0
for step in range(first_step.value, 240):
    assert library.respare_checkpoint(ctypes.c_uint64(step)) == 0
    print(f"step {step} rank {library.respare_get_rank()}", flush=sys.argv[2] == "flushed")
    time.sleep(0.012)
assert library.respare_finalize() == 0
