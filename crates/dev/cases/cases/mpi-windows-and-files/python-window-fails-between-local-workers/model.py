import array
import importlib
import sys

import mpi4py

# The default is "multiple".
mpi4py.rc.thread_level = sys.argv[1]
MPI = importlib.import_module("mpi4py.MPI")

world, total = MPI.COMM_WORLD, array.array("d", [0])
window = MPI.Win.Allocate(total.itemsize, comm=world)
window.tomemory()[:] = total.tobytes()
window.Fence()
window.Accumulate(array.array("d", [1]), 0)
window.Fence()
if world.rank == 0:
    print("total", array.array("d", bytes(window.tomemory()))[0])
window.Free()
