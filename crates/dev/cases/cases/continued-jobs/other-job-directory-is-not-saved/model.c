/* Ensures that "out" exists, computes until the file argv[2] exists, and writes its result to out/argv[1]. */
#include "unmodified.h"

#include <sys/stat.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    char path[4096];
    snprintf(path, sizeof path, "%s.start", argv[2]);
    while (access(path, F_OK) != 0) advance_model();
    REQUIRE(mkdir("out", 0777) == 0 || errno == EEXIST);
    fprintf(stderr, "out exists\n");
    while (access(argv[2], F_OK) != 0) advance_model();
    snprintf(path, sizeof path, "out/%s", variant);
    REQUIRE(creat(path, 0644) >= 0);
    return MPI_Finalize();
}
