/* Continues from RESTART/step for 20 steps, and writes that file again. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int first_step;
    FILE *file = fopen("RESTART/step", "r");
    REQUIRE(file && fscanf(file, "%d", &first_step) == 1 && !fclose(file));
    printf("start at step %d\n", first_step);
    for (int step = 0; step < 20; step++) advance_model();
    REQUIRE((file = fopen("RESTART/step", "w")) && fprintf(file, "%d\n", first_step + 20) > 0 && !fclose(file));
    return MPI_Finalize();
}
