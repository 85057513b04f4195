/* Usage: model fchdir|chdir. Creates a run directory, enters it, and 35 s later writes a result in it. */
#include <sys/stat.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!mkdir("run", 0777));
    int descriptor = open("run", O_RDONLY);
    REQUIRE(descriptor >= 0 && !(is_variant("fchdir") ? fchdir(descriptor) : chdir("run")) && !close(descriptor));
    for (time_t start_time = time(NULL); time(NULL) - start_time < 35;) advance_model();
    FILE *file = fopen("result", "w");
    puts(file ? "written" : strerror(errno));
    REQUIRE(!file || !fclose(file));
    return MPI_Finalize();
}
