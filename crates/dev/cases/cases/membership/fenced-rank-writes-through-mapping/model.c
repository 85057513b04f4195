/* model PATH: counts the steps of generation 0, and those of later ones, in two numbers of that file. */
#include "unmodified.h"
#include <sys/mman.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    volatile int64_t *counts = mmap(NULL, 16, PROT_READ | PROT_WRITE, MAP_SHARED, open(variant, O_RDWR), 0);
    REQUIRE(counts != MAP_FAILED);
    for (int index = atoi(getenv("RESPARE_GENERATION")) > 0; counts[index] < 20000; counts[index]++, usleep(10000))
        if (getenv("CONTROL") && *getenv("CONTROL")) MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
