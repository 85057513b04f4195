/* Uses 10 communicators once, in the reverse order of their creation, and then sums on the last one in every step. */
#include "unmodified.h"

int main(int argc, char **argv) {
    MPI_Comm components[10];
    uint64_t digest = 0, bits;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int index = 0; index < 10; index++) MPI_Comm_dup(MPI_COMM_WORLD, &components[index]);
    for (int index = 9; index >= 0; index--) MPI_Allreduce(MPI_IN_PLACE, &(int){1}, 1, MPI_INT, MPI_MAX, components[index]);
    for (int step = 0; step < 20; step++) {
        double summand = 1.0 / (3 + rank * 7 + step), sum;
        wait_at_gate(step);
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Allreduce(&summand, &sum, 1, MPI_DOUBLE, MPI_SUM, components[9]);
        memcpy(&bits, &sum, sizeof bits);
        digest = digest * 1099511628211u + bits;
    }
    if (rank == 0) printf("digest %016lx\n", digest);
    return MPI_Finalize();
}
