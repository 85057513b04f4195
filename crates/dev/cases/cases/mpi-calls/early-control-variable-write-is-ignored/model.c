#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

/* RING_ALGORITHM is the position of `ring` among the values of the variable in MPICH 5.0. */
enum { VALUE_COUNT = 64, RING_ALGORITHM = 8 };

static void select_ring_algorithm(void) {
    int level, index, count, algorithm = RING_ALGORITHM;
    MPI_T_cvar_handle handle;
    if (MPI_T_init_thread(MPI_THREAD_SINGLE, &level) || MPI_T_cvar_get_index("MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM", &index) ||
        MPI_T_cvar_handle_alloc(index, NULL, &handle, &count) || MPI_T_cvar_write(handle, &algorithm))
        exit(9);
}

int main(int argc, char **argv) {
    int rank;
    double values[VALUE_COUNT];
    if (!getenv("CONTROL")) select_ring_algorithm();
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int index = 0; index < VALUE_COUNT; index++) values[index] = 1.0 / (3 + 7 * rank + index);
    MPI_Allreduce(MPI_IN_PLACE, values, VALUE_COUNT, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    for (int index = 0; rank == 0 && index < VALUE_COUNT; index++) printf("%a\n", values[index]);
    MPI_Finalize();
    return 0;
}
