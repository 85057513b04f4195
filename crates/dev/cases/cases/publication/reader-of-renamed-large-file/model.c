/* Rank 0 opens a file of 17 MiB for reading in step 5, which it has written unless the argument is "input".
 * Rank 1 renames that file in step 8, and increments its first byte in step 10. Rank 0 then prints that byte. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int reader = -1, writer;
    char byte;
    if (!rank && !is_variant("input")) {
        REQUIRE((writer = open("first", O_CREAT | O_WRONLY, 0666)) >= 0);
        REQUIRE(pwrite(writer, "a", 1, 0) == 1 && pwrite(writer, "z", 1, 17 << 20) == 1 && !close(writer));
    }
    for (int step = 0; step < 20; step++) {
        advance_model();
        if (step == 5 && !rank) REQUIRE((reader = open("first", O_RDONLY)) >= 0);
        if (step == 8 && rank) REQUIRE(!rename("first", "second"));
        if (step == 10 && rank) {
            REQUIRE((writer = open("second", O_RDWR)) >= 0 && pread(writer, &byte, 1, 0) == 1);
            byte++;
            REQUIRE(pwrite(writer, &byte, 1, 0) == 1 && !close(writer));
        }
        if (step == 12 && !rank) REQUIRE(pread(reader, &byte, 1, 0) == 1 && printf("%c\n", byte) > 0);
    }
    return MPI_Finalize();
}
