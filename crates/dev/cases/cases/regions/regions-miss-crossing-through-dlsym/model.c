/* Usage: model direct|dlsym|early|plugin PLUGIN crossing|balanced. Rank 1 always receives directly. */
#include <assert.h>
#include <dlfcn.h>
#include <mpi.h>
#include <respare.h>
#include <stdio.h>
#include <string.h>

static void *early_address;

static void find_early_address(void) { early_address = dlsym(RTLD_DEFAULT, "MPI_Send"); }

/* It runs before the constructor of librespare. */
__attribute__((section(".preinit_array"), used)) static void (*early_initializer)(void) = find_early_address;

int main(int argc, char **argv) {
    uint64_t step = 0;
    int rank, sum = 0, value = 1, is_crossing = !strcmp(argv[3], "crossing");
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    assert(respare_init() == 0 && respare_restore(&step) == 0);
    __typeof__(MPI_Send) *send_message = MPI_Send;
    if (!strcmp(argv[1], "dlsym")) send_message = dlsym(RTLD_DEFAULT, "MPI_Send");
    if (!strcmp(argv[1], "early")) send_message = early_address;
    if (!strcmp(argv[1], "plugin")) send_message = dlsym(dlopen(argv[2], RTLD_LAZY), "send_message");
    for (; step < 20; step++) {
        if (rank == 0 && is_crossing) send_message(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
        assert(respare_checkpoint(step) >= 0);
        if (rank == 0 && !is_crossing) send_message(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
        if (rank == 1) MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), sum += value;
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 1) printf("%d\n", sum);
    return MPI_Finalize() || respare_finalize();
}
