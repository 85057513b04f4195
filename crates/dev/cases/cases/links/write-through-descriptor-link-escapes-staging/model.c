/* Holds its own published file open for reading. Much later, it appends a line through /dev/fd, and closes the file. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    FILE *file = fopen("log", "w");
    REQUIRE(file && fputs("old\n", file) >= 0 && !fclose(file));
    int reader = open("log", O_RDONLY);
    for (int step = 0; step < 20; step++) advance_model();
    char path[32];
    snprintf(path, sizeof path, "/dev/fd/%d", reader);
    REQUIRE((file = fopen(argc > 1 ? "log" : path, "a")) && fputs("new\n", file) >= 0 && !fclose(file) && !close(reader));
    return MPI_Finalize();
}
