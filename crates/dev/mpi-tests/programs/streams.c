/* A program for the pipelines of wrapper scripts. */
#include "common.h"

#include <signal.h>

/* Reads more of stdin than a pipe holds, a little in each step. */
static void read_stdin(void) {
    char bytes[2048];
    FOR_EACH_STEP {
        record_bytes(bytes, fread(bytes, 1, sizeof bytes, stdin));
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    for (size_t count; (count = fread(bytes, 1, sizeof bytes, stdin));) record_bytes(bytes, count);
}

/* Checks what the process has from its wrapper script. */
static void check_inheritance(void) {
    char first_path[4096] = "";
    pid_t parent_id = getppid();
    CHECK(readlink("/proc/self/exe", first_path, sizeof first_path - 1) > 0);
    FOR_EACH_STEP {
        char path[4096] = "";
        CHECK(readlink("/proc/self/exe", path, sizeof path - 1) > 0 && strcmp(path, first_path) == 0);
        CHECK(getppid() == parent_id && kill(parent_id, 0) == 0);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
    }
}

MAIN({"stdin", read_stdin}, {"inheritance", check_inheritance})
