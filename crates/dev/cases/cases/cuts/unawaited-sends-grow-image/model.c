#include <sys/resource.h>

#include "unmodified.h"

enum { CALL_COUNT = 1000000, MAX_GROWTH_KIBIBYTES = 32 << 10 };

static long read_peak_kibibytes(void) {
    struct rusage usage;
    REQUIRE(getrusage(RUSAGE_SELF, &usage) == 0);
    return usage.ru_maxrss;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    long initial_kibibytes = read_peak_kibibytes();
    for (int index = 0; index < CALL_COUNT; index++) {
        MPI_Request request;
        MPI_Group group;
        double received;
        MPI_Isend(&value, 1, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, &request);
        MPI_Recv(&received, 1, MPI_DOUBLE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (!is_variant("sends")) MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_Comm_group(MPI_COMM_WORLD, &group);
        if (!is_variant("groups")) MPI_Group_free(&group);
    }
    long growth_kibibytes = read_peak_kibibytes() - initial_kibibytes;
    if (rank == 0) fprintf(stderr, "growth_kibibytes=%ld\n", growth_kibibytes);
    if (rank == 0) puts(growth_kibibytes < MAX_GROWTH_KIBIBYTES ? "constant" : "growing");
    return MPI_Finalize();
}
