/* Appends a line per step to each of its files in $TMPDIR, until the file "stop" exists there. */
#include "unmodified.h"
#include <sys/syscall.h>

static int open_log(const char *name) { return open(name, O_WRONLY | O_APPEND | O_CREAT, 0666); }

static long write_inline(long descriptor, const char *line, long length) {
    long result = SYS_write;
    __asm__ volatile("syscall" : "+a"(result) : "D"(descriptor), "S"(line), "d"(length) : "rcx", "r11", "memory");
    return result;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!chdir(getenv("TMPDIR")));
    int held = open_log("held"), step = 0;
    for (int must_stop = 0; !must_stop; step++) {
        char line[32];
        int length = sprintf(line, "%d %d\n", rank, step), mixed = open_log("mixed"), raw = open_log("inline");
        FILE *stream = fopen("closed", "a");
        REQUIRE(stream && fputs(line, stream) >= 0 && !fclose(stream) && write(held, line, length) == length);
        REQUIRE(length == (step % 2 ? write(mixed, line, length) : syscall(SYS_write, mixed, line, length)));
        REQUIRE(write_inline(raw, line, length) == length && !close(mixed) && !close(raw));
        sleep_one_step();
        must_stop = !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &must_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%d\n", step);
    return MPI_Finalize();
}
