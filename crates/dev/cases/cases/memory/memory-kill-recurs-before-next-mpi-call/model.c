/* An unmodified MPI program, whose state is 60 MiB that pack to a few percent. A temporary buffer of 110 MiB, as for a gathered
   field, directly follows the MPI call at which the first epoch is cut. With an argument, 5 s of barriers precede that buffer. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { WORD_COUNT = 60 << 17, BUFFER_BYTES = 110 << 20, BARRIER_COUNT = 50 };

int main(int argc, char **argv) {
    uint64_t wrong_count = 0, *words = malloc(8 * WORD_COUNT);
    for (size_t index = 0; index < WORD_COUNT; index++) words[index] = 3 * index;
    MPI_Init(&argc, &argv);
    do usleep(50000), MPI_Barrier(MPI_COMM_WORLD);
    while (access("/run/release", F_OK));
    for (int index = 0; argc > 1 && index < BARRIER_COUNT; index++) usleep(100000), MPI_Barrier(MPI_COMM_WORLD);
    char *buffer = malloc(BUFFER_BYTES);
    explicit_bzero(buffer, BUFFER_BYTES);
    free(buffer);
    MPI_Barrier(MPI_COMM_WORLD);
    for (size_t index = 0; index < WORD_COUNT; index++) wrong_count += words[index] != 3 * index;
    printf("wrong_count=%lu\n", wrong_count);
    MPI_Finalize();
    return wrong_count != 0;
}
