/* Each step writes a snapshot as ../exchange/snapshot.tmp, links it to its final name, and removes the first name. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 1; step <= 40; step++) {
        char source[64] = "../exchange/snapshot.tmp", target[64];
        if (getenv("CONTROL")) snprintf(source, sizeof source, "../exchange/snapshot.%d.tmp", step);
        snprintf(target, sizeof target, "snapshot.%d", step);
        FILE *file = fopen(source, "w");
        REQUIRE(file && fprintf(file, "step=%d\n", step) > 0 && fclose(file) == 0);
        REQUIRE(link(source, target) == 0 && (getenv("CONTROL") || unlink(source) == 0));
        advance_model();
    }
    return MPI_Finalize();
}
