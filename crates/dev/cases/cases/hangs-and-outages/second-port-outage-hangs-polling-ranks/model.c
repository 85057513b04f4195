/* model PATH: each step is a request and its reply between two ranks, which poll with MPI_Test. While PATH.gate exists, they wait
   until PATH.RANK names the sender of the next request. They end once PATH exists. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { GATE_FLAG = 1, END_FLAG = 2 };
static int rank;

static void exchange_value(int *value, int sender) {
    for (int turn = 0; turn < 2; turn++) {
        MPI_Request request;
        if (rank == (sender ^ turn)) MPI_Isend(value, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
        else MPI_Irecv(value, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
        for (int is_complete; MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE), !is_complete;) usleep(1000);
    }
}

static int has_file(const char *prefix, const char *suffix) {
    char path[4096];
    snprintf(path, sizeof path, "%s%s", prefix, suffix);
    return !access(path, F_OK);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int flags = 0; !(flags & END_FLAG);) {
        usleep(20000);
        flags = GATE_FLAG * has_file(argv[1], ".gate") + END_FLAG * has_file(argv[1], "");
        exchange_value(&flags, 0);
        if (rank == 0) fputs("step\n", stderr);
        if (!(flags & GATE_FLAG)) continue;
        fputs("at the gate\n", stderr);
        while (!has_file(argv[1], ".0") && !has_file(argv[1], ".1")) usleep(10000);
        exchange_value(&flags, has_file(argv[1], ".1"));
    }
    return MPI_Finalize();
}
