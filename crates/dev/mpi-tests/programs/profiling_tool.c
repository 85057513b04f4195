/* Like Darshan, defines both names of a function, and finds the library's through dlsym. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

static int initialization_count, sum_count;

int PMPI_Init(int *argc, char ***argv) {
    int (*initialize)(int *, char ***) = dlsym(RTLD_NEXT, "PMPI_Init");
    initialization_count++;
    return initialize(argc, argv);
}
int MPI_Init(int *, char ***) __attribute__((alias("PMPI_Init")));

int MPI_Allreduce(const void *source, void *target, int count, MPI_Datatype datatype, MPI_Op operation,
                  MPI_Comm communicator) {
    sum_count++;
    return PMPI_Allreduce(source, target, count, datatype, operation, communicator);
}

int MPI_Finalize(void) {
    printf("tool saw %d initialization and %d sums\n", initialization_count, sum_count);
    return PMPI_Finalize();
}
