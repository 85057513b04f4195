import ctypes
import os
import sys
import time

library, step, total = ctypes.CDLL(sys.argv[1]), ctypes.c_uint64(), ctypes.c_long()
assert library.respare_init() >= 0
assert library.respare_protect(b"total", ctypes.byref(total), ctypes.c_size_t(ctypes.sizeof(total))) >= 0
with open("/dev/stdin") as stream:
    stream.readline()
    assert library.respare_restore(ctypes.byref(step)) >= 0
    while step.value < 40:
        assert library.respare_checkpoint(step) >= 0
        if step.value == 20 and os.path.exists(os.environ["GATE_FILE_20"]):
            time.sleep(0.01)
            continue
        total.value += int(stream.readline())
        step.value += 1
print(total.value)
assert library.respare_finalize() >= 0
