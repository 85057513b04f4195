/* Rank 0 writes its only file after step 1. */
#include "gate.h"

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    wait_at_gate(1);
    FILE *file = rank ? NULL : fopen("result", "w");
    if (!rank && (!file || fputs("42\n", file) < 0 || fclose(file))) MPI_Abort(MPI_COMM_WORLD, 9);
    return MPI_Finalize();
}
