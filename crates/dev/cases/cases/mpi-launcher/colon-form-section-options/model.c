/* One component of a coupled model. It writes its settings to its working directory, once the file that
   FINISH_PATH names exists. COMPONENT_NAME is defined at compile time, and the arguments are ignored. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int is_finished = 0; !is_finished; usleep(10000)) {
        is_finished = !access(getenv("FINISH_PATH"), F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &is_finished, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    char path[64];
    snprintf(path, sizeof path, "%s-%d.txt", COMPONENT_NAME, rank);
    FILE *file = fopen(path, "w");
    const char *coefficient = getenv("COEFFICIENT") ?: "unset";
    REQUIRE(file && fprintf(file, "%s %s %s\n", argv[0], coefficient, strrchr(getenv("PWD"), '/')) > 0 && !fclose(file));
    return MPI_Finalize();
}
