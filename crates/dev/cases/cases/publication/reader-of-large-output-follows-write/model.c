/* Rank 0 writes 17 MiB, and opens that file for reading in step 5. In step 10 rank 1 increments its first byte.
 * Rank 0 then prints that byte, and with the argument "close" closes the file. With "rename", the file has
 * another name until step 8. With "input", that file also exists before the job. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int reader = -1, writer, is_renamed = is_variant("rename") || is_variant("input");
    char byte;
    const char *first_name = is_renamed ? "first" : "history";
    if (!rank && !is_variant("input")) {
        REQUIRE((writer = open(first_name, O_CREAT | O_WRONLY, 0666)) >= 0);
        REQUIRE(pwrite(writer, "a", 1, 0) == 1 && pwrite(writer, "z", 1, 17 << 20) == 1 && !close(writer));
    }
    for (int step = 0; step < 20; step++) {
        advance_model();
        if (step == 5 && !rank) REQUIRE((reader = open(first_name, O_RDONLY)) >= 0 && fputs("the reader is open\n", stderr) >= 0);
        if (step == 8 && rank && is_renamed) REQUIRE(!rename(first_name, "history"));
        if (step == 10 && rank) {
            REQUIRE((writer = open("history", O_RDWR)) >= 0 && pread(writer, &byte, 1, 0) == 1);
            byte++;
            REQUIRE(pwrite(writer, &byte, 1, 0) == 1 && !close(writer));
        }
        if (step == 12 && !rank) {
            REQUIRE(pread(reader, &byte, 1, 0) == 1);
            printf("%c\n", byte);
            if (is_variant("close")) REQUIRE(!close(reader));
        }
    }
    return MPI_Finalize();
}
