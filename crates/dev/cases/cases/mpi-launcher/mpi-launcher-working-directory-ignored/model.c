/* Reads `input` at its start, and writes that number to `result` in step 1. */
#include "gate.h"

int main(int argument_count, char **arguments) {
    int rank, value = 0;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FILE *file = fopen("input", "r");
    if (!file || fscanf(file, "%d", &value) != 1 || fclose(file)) return 1;
    wait_at_gate(1);
    if (rank == 0 && (!(file = fopen("result", "w")) || fprintf(file, "%d", value) < 0 || fclose(file))) return 1;
    return MPI_Finalize();
}
