/* Appends one received value per step to the file log-RANK. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, value;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "log-%d", rank);
    FILE *file = fopen(name, "a");
    for (int step = 0; step < 300; step++) {
        value = 3 * step;
        MPI_Request request;
        int received;
        MPI_Issend(&value, 1, MPI_INT, (rank + 1) % 3, 0, MPI_COMM_WORLD, &request);
        MPI_Recv(&received, 1, MPI_INT, (rank + 2) % 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        fprintf(file, "%d\n", received);
        fflush(file);
        usleep(20000);
    }
    return MPI_Finalize();
}
