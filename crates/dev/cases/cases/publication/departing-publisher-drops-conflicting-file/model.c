/* Rank 0 writes 16 files in step 0, and rewrites them in step 1. */
#include "gate.h"

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 3; step++) {
        wait_at_gate(step);
        MPI_Barrier(MPI_COMM_WORLD);
        for (int index = 0; !rank && step < 2 && index < 16; index++) {
            char name[32];
            snprintf(name, sizeof name, "result-%d", index);
            FILE *file = fopen(name, "w");
            if (!file || fprintf(file, "file %d of step %d\n%032768d\n", index, step, 0) < 0 || fclose(file)) return 9;
        }
    }
    return MPI_Finalize();
}
