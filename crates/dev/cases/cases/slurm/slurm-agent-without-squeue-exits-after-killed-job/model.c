/* The variant `first` computes until it is killed. Any other variant ends at once. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    while (is_variant("first")) advance_model();
    return finalize_model();
}
