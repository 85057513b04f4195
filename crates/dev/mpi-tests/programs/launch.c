/* Shows how the program was launched. */
#include "common.h"

extern char *program_invocation_name;

static void run_environment(void) {
    const char *names[] = {"PWD", "HWLOC_COMPONENTS", "SLURM_PROCID", "SLURM_LOCALID", "SLURM_NODEID", "SLURM_GTIDS",
                           "SLURM_NTASKS", "SLURM_NNODES", "SLURM_TASKS_PER_NODE"};
    FOR_EACH_STEP delay_rank(), MPI_Barrier(MPI_COMM_WORLD);
    printf("launch %d of %d: %s", rank, rank_count, program_invocation_name);
    for (size_t index = 0; index < sizeof names / sizeof *names; index++) printf(" %s", getenv(names[index]) ?: "unset");
    printf("\n");
}

static void run_short(void) {}

static void run_endless(void) {
    for (;;) sleep(1);
}

MAIN(VARIANT(environment), VARIANT(short), VARIANT(endless))
