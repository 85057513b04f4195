from mpi4py import MPI

STEP_COUNT, ERROR_CODE = 3, 3

world = MPI.COMM_WORLD
for step in range(STEP_COUNT):
    world.Barrier()
    if world.rank == 0:
        print("step", step)
if world.rank == 0:
    print("the model is unstable")
    world.Abort(ERROR_CODE)
world.Barrier()
