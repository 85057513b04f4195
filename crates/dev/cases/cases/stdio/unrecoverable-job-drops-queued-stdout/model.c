#include "unmodified.h"
int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    FILE *file = rank ? NULL : fopen("steps", "w");
    for (int step = 0; step < 600; step++) {
        if (file) {
            printf("%-4000d\n", step);
            fprintf(file, "%d\n", step);
            fflush(NULL);
        }
        advance_model();
    }
    return MPI_Finalize();
}
