/* Once start-flag exists, changes $TMPDIR/table once through each of two descriptors. No cut falls from then until end-flag exists. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!chdir(getenv("TMPDIR")));
    int update_descriptor = open("table", O_RDWR | O_CREAT, 0644), append_descriptor = open("table", O_WRONLY | O_APPEND);
    REQUIRE(write(update_descriptor, "0\n", 2) == 2);
    puts("saved");
    fflush(stdout);
    while (access("start-flag", F_OK)) advance_model();
    REQUIRE(write(append_descriptor, "line\n", 5) == 5);
    if (is_variant("records")) {
        REQUIRE(lseek(update_descriptor, 0, SEEK_END) > 0 && write(update_descriptor, "record\n", 7) == 7);
    } else {
        char counter;
        REQUIRE(pread(update_descriptor, &counter, 1, 0) == 1);
        counter++;
        REQUIRE(pwrite(update_descriptor, &counter, 1, 0) == 1);
    }
    fputs("changed\n", stderr);
    while (access("end-flag", F_OK)) sleep_one_step();
    return MPI_Finalize();
}
