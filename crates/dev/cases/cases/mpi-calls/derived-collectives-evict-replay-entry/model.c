/* Ranks 1 and 2 pass a short collective, work together and wait. Rank 0 computes until the job is interrupted. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    double value = 1, results[3];
    MPI_Comm subgroup;
    MPI_Datatype datatype = MPI_DOUBLE;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, rank > 0, rank, &subgroup);
    if (!getenv("CONTROL")) MPI_Type_contiguous(1, MPI_DOUBLE, &datatype), MPI_Type_commit(&datatype);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int step = 0; rank == 0 && step < 10000; step++) MPI_Barrier(MPI_COMM_SELF), usleep(10000);
    MPI_Gather(&value, 1, MPI_DOUBLE, results, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    for (int step = 0; rank > 0 && step < 100; step++) MPI_Gather(&value, 1, datatype, results, 1, datatype, 0, subgroup);
    if (rank == 1) fputs("passed the collectives\n", stderr);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
