/* Adds a record to the file `history` after a seek to its end or an allocation, whose result it ignores. */
#include "unmodified.h"
#include <sys/prctl.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    advance_model();
    FILE *file = fopen("history", "r+");
    REQUIRE(file);
    /* FAULT_PATTERN selects the seek by the thread's name. */
    prctl(PR_SET_NAME, "seek");
    if (is_variant("lseek")) lseek(fileno(file), 0, SEEK_END);
    else if (is_variant("fseek")) fseek(file, 0, SEEK_END);
    else posix_fallocate(fileno(file), 0, 15);
    prctl(PR_SET_NAME, "model");
    if (is_variant("fallocate")) REQUIRE(!fseek(file, -5, SEEK_END));
    if (is_variant("lseek")) REQUIRE(write(fileno(file), "day3\n", 5) == 5);
    else REQUIRE(fputs("day3\n", file) >= 0);
    REQUIRE(!fclose(file));
    return MPI_Finalize();
}
