#include <fcntl.h>
#include "gate.h"

enum { STEP_COUNT = 100, RECORD_BYTES = 8 };

static long read_record(void) {
    char record[RECORD_BYTES + 1] = "";
    int descriptor = getenv("CONTROL") ? dup(0) : open("/dev/stdin", O_RDONLY);
    if (read(descriptor, record, RECORD_BYTES) != RECORD_BYTES) MPI_Abort(MPI_COMM_WORLD, 9);
    close(descriptor);
    return atol(record);
}

int main(int argc, char **argv) {
    int rank;
    long sum = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (long step = 0; step < STEP_COUNT; step++) {
        wait_at_gate(step);
        long forcing = rank == 0 ? read_record() : 0;
        MPI_Allreduce(MPI_IN_PLACE, &forcing, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        sum += forcing;
    }
    if (rank == 0) printf("sum=%ld\n", sum);
    MPI_Finalize();
    return 0;
}
