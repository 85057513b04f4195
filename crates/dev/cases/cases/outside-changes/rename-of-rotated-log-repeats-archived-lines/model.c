/* In each of 20 steps, opens `run/log`, appends one line and closes it. It then renames `run` to `final`. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 20; step++) {
        advance_model();
        FILE *file = fopen("run/log", "a");
        REQUIRE(file && fprintf(file, "%d\n", step) > 0 && !fclose(file));
        fprintf(stderr, "closed in step %d\n", step);
        if (step == 9) REQUIRE(puts("closed in step 9") >= 0 && !fflush(stdout));
    }
    advance_model();
    REQUIRE(!rename("run", "final"));
    return MPI_Finalize();
}
