/* Rank 1 calls MPI_Abort on a duplicate of MPI_COMM_WORLD, or with an argument on the original. */
#include <mpi.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, sum;
    MPI_Comm duplicate;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    for (int step = 0; step < 40; step++) {
        MPI_Allreduce(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        usleep(15000);
    }
    if (rank == 1) MPI_Abort(argc > 1 ? MPI_COMM_WORLD : duplicate, 7);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
