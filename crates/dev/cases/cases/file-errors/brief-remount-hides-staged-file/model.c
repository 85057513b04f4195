/* Each rank writes a file once, and adds its value in every step; a missing file counts as 0. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, sum, total = 0;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "forcing-%d", rank);
    for (int step = 0; step < 300; step++) {
        FILE *file;
        if (step == 50 && (file = fopen(name, "w"))) {
            fputs("1\n", file);
            fclose(file);
        }
        if (step == 55 && rank == 0) fputs("forcing is written\n", stderr);
        int value = 0;
        if ((file = fopen(name, "r")) && (fscanf(file, "%d", &value) != 1 || fclose(file))) return 9;
        MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        total += sum;
        usleep(20000);
    }
    if (rank == 0) printf("total=%d\n", total);
    return MPI_Finalize();
}
