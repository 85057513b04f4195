import io
import os
import sys
import traceback


def exit_on_exception(*exception):
    """Keeps the other ranks from waiting for one that has failed."""
    traceback.print_exception(*exception)
    os._exit(1)


if sys.argv[1] != "attached":
    sys.stdout = io.TextIOWrapper(sys.stdout.detach(), encoding="utf-8", line_buffering=True)
if sys.argv[1] != "default-hook":
    sys.excepthook = exit_on_exception

from mpi4py import MPI

total = MPI.COMM_WORLD.allreduce(1)
if MPI.COMM_WORLD.rank == 0:
    print(total)
