/* Prints one line before its first checkpoint. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    puts("first line");
    fflush(stdout);
    for (int step = 0; step < 10; step++) advance_model();
    return finalize_model();
}
