/* An unmodified MPI program: steps of 10 ms, each with a halo exchange and a sum, change 160 MiB of state until gate 0 opens. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "../../common/gate.h"

unsigned long words[20 << 20];

int main(int argument_count, char **arguments) {
    int rank, rank_count;
    unsigned long checksum = 1, halo;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    while (is_gate_closed(0)) {
        for (size_t index = 0; index < sizeof words / sizeof *words; index += 512) words[index] += checksum + index;
        MPI_Sendrecv(words, 1, MPI_UNSIGNED_LONG, (rank + 1) % rank_count, 0, &halo, 1, MPI_UNSIGNED_LONG,
                     (rank + rank_count - 1) % rank_count, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Allreduce(&halo, &checksum, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
        checksum |= 1;
        usleep(10000 - GATE_POLL_MICROSECONDS);
    }
    if (rank == 0) printf("checksum %lu\n", checksum);
    MPI_Finalize();
}
