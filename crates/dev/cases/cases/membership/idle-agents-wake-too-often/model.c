#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (;;) advance_model();
}
