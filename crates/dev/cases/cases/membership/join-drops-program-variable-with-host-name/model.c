/* Adds the variable that argv[1] names (default 0) in each of 200 steps, and writes the sum to result-RANK. */
#include <mpi.h>
#include <respare.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "gate.h"

int main(int argc, char **argv) {
    int rank, sum = 0, increment = atoi(getenv(argv[1]) ?: "0");
    uint64_t step = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (respare_init() < 0 || respare_protect("sum", &sum, sizeof sum) < 0 || respare_restore(&step) < 0) return 9;
    for (; step < 200; step++) {
        do {
            if (respare_checkpoint(step) < 0) return 9;
        } while (is_gate_closed(step));
        usleep(10000);
        sum += increment;
    }
    char name[32];
    snprintf(name, sizeof name, "result-%d", rank);
    FILE *file = fopen(name, "w");
    if (!file || fprintf(file, "%d\n", sum) < 0 || fclose(file) || respare_finalize() < 0) return 9;
    return MPI_Finalize();
}
