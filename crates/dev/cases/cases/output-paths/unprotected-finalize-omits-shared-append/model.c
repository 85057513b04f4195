#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < 10; step++) {
        checkpoint_model();
        advance_model();
        if (rank > 1) continue;
        char path[4096];
        REQUIRE(respare_get_output_path("history", RESPARE_OUTPUT_APPEND | RESPARE_OUTPUT_SHARED, path, sizeof path) >= 0);
        int descriptor = open(path, O_WRONLY | O_CREAT, 0644);
        REQUIRE(pwrite(descriptor, "record\n", 7, 7 * rank) == 7 && !close(descriptor));
    }
    REQUIRE(respare_finalize() >= 0);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
    if (is_variant("_exit")) _exit(0);
    return rank == 0 && is_variant("rename") && rename("history", "result");
}
