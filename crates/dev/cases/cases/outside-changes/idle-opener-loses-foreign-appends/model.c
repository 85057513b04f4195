/* Until $TMPDIR has the file "stop", all ranks hold or reopen files there, and only rank 0 writes to some of them. */
#include "unmodified.h"
#include <sys/stat.h>

static int open_log(const char *name) { return open(name, O_WRONLY | O_APPEND | O_CREAT, 0666); }

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(!chdir(getenv("TMPDIR")));
    int shared = open_log("shared"), step = 0, plain = rank == 0 ? creat("plain", 0666) : 0;
    REQUIRE(open_log("held") >= 0);
    for (int must_stop = 0; !must_stop; step++) {
        REQUIRE(!close(open_log("reopened")));
        if (rank == 0) {
            struct stat status;
            /* Writes without O_APPEND have no records, and must never count as those of another process. */
            REQUIRE(!fstat(plain, &status) && status.st_size == step && write(plain, "x", 1) == 1);
            REQUIRE(write(shared, "own\n", 4) == 4);
        }
        sleep_one_step();
        must_stop = !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &must_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%d\n", step);
    return MPI_Finalize();
}
