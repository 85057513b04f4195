#include <stdint.h>
#include <mpi.h>
#include <unistd.h>

static uint64_t output[100000], input[100000];

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (;;) {
        MPI_Alltoall(output, 25000, MPI_UINT64_T, input, 25000, MPI_UINT64_T, MPI_COMM_WORLD);
        usleep(20000);
    }
}
