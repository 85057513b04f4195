/* model END_PATH: each rank appends the number of its step to $TMPDIR/scratch-RANK every 10 ms, until END_PATH exists. It then reads
   that file, and prints how many of its records are wrong. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, has_message, wrong_count = 0;
    char path[4096];
    FILE *file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(path, sizeof path, "%s/scratch-%d", getenv("TMPDIR"), rank);
    for (int step = 0; access(argv[1], F_OK); step++) {
        if (!(file = fopen(path, "a")) || fprintf(file, "%d\n", step) < 0 || fclose(file)) return 9;
        fprintf(stderr, "step of rank %d\n", rank);
        usleep(10000);
        MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &has_message, MPI_STATUS_IGNORE);
    }
    if (!(file = fopen(path, "r"))) return 9;
    for (int index = 0, step; fscanf(file, "%d", &step) == 1; index++) wrong_count += step != index;
    printf("rank %d has %d wrong records\n", rank, wrong_count);
    return MPI_Finalize();
}
