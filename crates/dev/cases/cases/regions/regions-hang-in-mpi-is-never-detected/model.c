/* Registers its state, and runs until the file argv[1] exists. */
#include <respare.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    uint64_t step = 0;
    REQUIRE(respare_init() == 0 && respare_protect("value", &value, sizeof value) == 0 && respare_restore(&step) >= 0);
    for (int is_released = 0; !is_released; step++) {
        REQUIRE(respare_checkpoint(step) >= 0);
        advance_model();
        if (step == 20) fputs("step 20\n", stderr);
        is_released = access(argv[1], F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &is_released, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    return MPI_Finalize() || respare_finalize();
}
