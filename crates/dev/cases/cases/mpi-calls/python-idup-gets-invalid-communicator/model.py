import sys

from mpi4py import MPI

if sys.argv[1] == "nonblocking":
    duplicate, request = MPI.COMM_WORLD.Idup()
    request.Wait()
else:
    duplicate = MPI.COMM_WORLD.Dup()
total = duplicate.allreduce(1)
if duplicate.rank == 0:
    print("rank count", total)
