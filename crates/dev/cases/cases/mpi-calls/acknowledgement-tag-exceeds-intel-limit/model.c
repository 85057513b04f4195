/* Each rank has an unmatched synchronous send while it waits at the gate of step 1. */
#include "unmodified.h"

enum { REQUEST_COUNT = 600000 };

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    static MPI_Request requests[REQUEST_COUNT + 1];
    int count = is_variant("many_requests") ? REQUEST_COUNT : 0;
    double sent = value;
    for (int index = 0; index < count; index++)
        MPI_Isend(&sent, 1, MPI_DOUBLE, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &requests[index]);
    MPI_Issend(&sent, 1, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, &requests[count]);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fputs("send is pending\n", stderr);
    wait_at_gate(1);
    MPI_Recv(&value, 1, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Waitall(count + 1, requests, MPI_STATUSES_IGNORE);
    return finalize_model();
}
