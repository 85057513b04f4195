#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 20; step++) advance_model();
    return finalize_model();
}
