/* Runs steps of 50 ms until the file $1 exists. Rank 0 then works alone for 40 s, as for an output, while rank 1 waits. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { SERIAL_SECONDS = 40 };

int main(int argument_count, char **arguments) {
    int rank;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int is_finished = 0; !is_finished;) {
        usleep(50000);
        is_finished = access(arguments[1], F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &is_finished, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (!rank) fputs("step\n", stderr);
    }
    /* Without MPI calls, the documented rollback of a silent rank would follow after 30 failure timeouts. */
    for (int index = 0, sum; !rank && index < 10 * SERIAL_SECONDS; index++) {
        usleep(100000);
        MPI_Allreduce(&index, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_SELF);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
