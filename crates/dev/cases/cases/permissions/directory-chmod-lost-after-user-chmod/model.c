/* Creates the private directory `output` with one file. After 20 steps, it sets that mode again. */
#include <sys/stat.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!mkdir("output", 0700) && !close(creat("output/result", 0644)));
    REQUIRE(puts("created") >= 0 && !fflush(stdout));
    for (int step = 0; step < 20; step++) advance_model();
    REQUIRE(!chmod("output", 0700));
    return MPI_Finalize();
}
