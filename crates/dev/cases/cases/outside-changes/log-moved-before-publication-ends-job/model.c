/* Appends each of 200 step numbers to two logs of equal length, and closes them. Step 100 also appends to `blocker`. */
#include "unmodified.h"

static void append_number(const char *path, int number) {
    FILE *file = fopen(path, "a");
    REQUIRE(file && fprintf(file, "%c %d\n", path[0], number) > 0 && !fclose(file));
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 200; step++) {
        advance_model();
        if (step == 100) append_number("blocker", step);
        append_number("a.log", step);
        append_number("b.log", step);
    }
    return MPI_Finalize();
}
