/* model GATE_PATH [wait]: each step is a request and its reply between two ranks. Once GATE_PATH exists, they wait until GATE_PATH.RANK
   names the sender of the last request. They poll with MPI_Test, or with the second argument call MPI_Wait. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int rank, uses_wait;

static void exchange_value(int *value, int sender) {
    for (int turn = 0; turn < 2; turn++) {
        MPI_Request request;
        if (rank == (sender ^ turn)) MPI_Isend(value, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
        else MPI_Irecv(value, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
        if (uses_wait) MPI_Wait(&request, MPI_STATUS_IGNORE);
        for (int is_complete; MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE), !is_complete;) usleep(1000);
    }
}

int main(int argc, char **argv) {
    int has_gate = 0, sender = 0;
    char path[4096];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    uses_wait = argc > 2;
    while (!has_gate) {
        usleep(20000);
        has_gate = !access(argv[1], F_OK);
        exchange_value(&has_gate, 0);
    }
    fputs("at the gate\n", stderr);
    for (; snprintf(path, sizeof path, "%s.%d", argv[1], sender), access(path, F_OK); sender ^= 1) usleep(10000);
    exchange_value(&has_gate, sender);
    return MPI_Finalize();
}
