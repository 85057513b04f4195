/* One segment: reads its number from the file `restart`, logs it, and writes the next number there. The variant `first` then
 * computes until Slurm ends it. It has no signal handler. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    wait_at_gate(1);
    int segment;
    if (rank == 0) {
        FILE *file = fopen("restart", "r");
        REQUIRE(file && fscanf(file, "%d", &segment) == 1 && !fclose(file));
        fprintf(stderr, "%s job starts segment %d\n", variant, segment);
        REQUIRE((file = fopen(variant, "a")) && fprintf(file, "segment %d\n", segment) > 0 && !fclose(file));
        REQUIRE((file = fopen("restart", "w")) && fprintf(file, "%d\n", segment + 1) > 0 && !fclose(file));
        fprintf(stderr, "the restart is written\n");
    }
    while (is_variant("first")) advance_model();
    return MPI_Finalize();
}
