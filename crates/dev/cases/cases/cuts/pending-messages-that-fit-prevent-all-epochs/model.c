/* Usage: model DELAY. Each rank sends a field every 40 steps, which rank 0 receives DELAY steps later. */
#include "unmodified.h"

enum { FIELD_BYTES = 16 << 20, OUTPUT_PERIOD = 40 };

int main(int argc, char **argv) {
    static unsigned char field[FIELD_BYTES];
    MPI_Request request = MPI_REQUEST_NULL;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 2 * OUTPUT_PERIOD; step++) {
        if (step % OUTPUT_PERIOD == 0 && rank != 0) {
            MPI_Wait(&request, MPI_STATUS_IGNORE);
            memset(field, step + rank, FIELD_BYTES);
            MPI_Isend(field, FIELD_BYTES, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
        }
        advance_model();
        if (rank != 0 || step % OUTPUT_PERIOD != atoi(argv[1])) continue;
        for (int source = 1; source < rank_count; source++)
            MPI_Recv(field, FIELD_BYTES, MPI_BYTE, source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return finalize_model();
}
