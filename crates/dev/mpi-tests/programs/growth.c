/* Grows by GROWTH_BYTES when the file "grow" appears in the directory argv[1], and then makes no MPI
 * call before "resume" appears. It ends at "finish". */
#include "common.h"

static char *control_directory;

static int has_file(const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", control_directory, name);
    return access(path, F_OK) == 0;
}

static void communicate_until(const char *name) {
    for (int is_found = 0; !is_found; usleep(1000)) {
        is_found = has_file(name);
        MPI_Allreduce(MPI_IN_PLACE, &is_found, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    control_directory = argv[1];
    communicate_until("grow");
    char *state = malloc(GROWTH_BYTES);
    CHECK(state);
    memset(state, 1, GROWTH_BYTES);
    while (!has_file("resume")) usleep(1000);
    communicate_until("finish");
    for (size_t index = 0; index < GROWTH_BYTES; index++) CHECK(state[index] == 1);
    return MPI_Finalize();
}
