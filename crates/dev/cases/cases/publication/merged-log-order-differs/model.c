/* Writes partial lines to stdout and stderr, which share the file log.RANK. The variant "wrapper" leaves that
   redirection to its caller, and "late" makes it after its first output. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (is_variant("late") && rank == 0) puts("first output");
    if (!is_variant("wrapper")) {
        char path[32];
        snprintf(path, sizeof path, "log.%d", rank);
        int descriptor = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0666);
        REQUIRE(descriptor >= 0 && dup2(descriptor, STDOUT_FILENO) >= 0 && dup2(descriptor, STDERR_FILENO) >= 0);
    }
    for (int step = 0; step < STEP_COUNT; step++) {
        advance_model();
        printf("step %d ", step);
        fprintf(stderr, "warning in step %d\n", step);
        printf("value %.17g\n", value);
    }
    return finalize_model();
}
