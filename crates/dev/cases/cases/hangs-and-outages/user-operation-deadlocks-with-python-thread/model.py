"""Sums with MPI_Iallreduce while a second thread queries the rank, as a logger does."""
import array
import sys
import threading

from mpi4py import MPI

STEP_COUNT = 50


def add_values(source, target, _datatype):
    source, target = (memoryview(buffer).cast("B").cast("d") for buffer in (source, target))
    target[0] += source[0]


def query_rank():
    while not is_finished.is_set():
        world.Get_rank()


world, is_finished = MPI.COMM_WORLD, threading.Event()
operation = MPI.Op.Create(add_values, commute=True) if sys.argv[1] == "user" else MPI.SUM
thread = threading.Thread(target=query_rank)
thread.start()
term, total = array.array("d", [1]), array.array("d", [0])
for _ in range(STEP_COUNT):
    world.Iallreduce(term, total, operation).Wait()
is_finished.set()
thread.join()
if world.Get_rank() == 0:
    print("total", total[0])
