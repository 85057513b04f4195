/* Messages that are in flight while their receiver is in respare_checkpoint. The functions are
 * loaded at run time, so that the same executable runs under mpiexec. */
#include "common.h"
#include <dlfcn.h>

static int (*checkpoint)(uint64_t), (*finalize)(void);

static void load_library(void) {
    void *library = dlopen(LIBRARY_PATH, RTLD_NOW);
    CHECK(library && ((int (*)(void))dlsym(library, "respare_init"))() == 0);
    checkpoint = dlsym(library, "respare_checkpoint");
    finalize = dlsym(library, "respare_finalize");
}

/* Rank 1 reaches each checkpoint call only after rank 0 has left its own. */
static void send_across_calls(int is_synchronous) {
    static int values[LARGE_COUNT];
    load_library();
    FOR_EACH_STEP {
        fill_values(values, LARGE_COUNT);
        if (rank == 1) (is_synchronous ? MPI_Ssend : MPI_Send)(values, LARGE_COUNT, MPI_INT, 0, 0, MPI_COMM_WORLD);
        CHECK(checkpoint(step) == 0);
        if (rank == 0) MPI_Recv(values, LARGE_COUNT, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        RECORD(values[step]);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    CHECK(finalize() == 0);
}

static void run_blocked_sender(void) { send_across_calls(0); }

static void run_synchronous_sender(void) { send_across_calls(1); }

MAIN(VARIANT(blocked_sender), VARIANT(synchronous_sender))
