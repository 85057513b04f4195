/* model END_PATH [wait]: each step is a request and its reply between two ranks, until END_PATH exists. They poll with MPI_Test, or with
   the second argument call MPI_Wait. */
#include <mpi.h>
#include <respare.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, has_ended = 0;
    uint64_t step = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (respare_init() < 0 || respare_protect("rank", &rank, sizeof rank) < 0 || respare_restore(&step) < 0) return 9;
    for (; !has_ended; step++) {
        if (respare_checkpoint(step) < 0) return 9;
        usleep(20000);
        has_ended = !access(argv[1], F_OK);
        for (int sender = 0; sender < 2; sender++) {
            MPI_Request request;
            if (rank == sender) MPI_Isend(&has_ended, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
            else MPI_Irecv(&has_ended, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
            if (argc > 2) MPI_Wait(&request, MPI_STATUS_IGNORE);
            for (int is_complete; MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE), !is_complete;) usleep(1000);
        }
        if (rank == 0) fputs("step\n", stderr);
    }
    respare_finalize();
    return MPI_Finalize();
}
