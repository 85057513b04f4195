/* Each rank prints its argument and the variables that name its Slurm job. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 10; step++) advance_model();
    printf("%s:%s:%s\n", variant, getenv("SLURM_JOB_ID"), getenv("SLURM_JOB_NODELIST"));
    return MPI_Finalize();
}
