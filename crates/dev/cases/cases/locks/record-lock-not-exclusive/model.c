/* model read|write PATH: rank 0 tries to lock PATH, and prints the results. */
#include "unmodified.h"

static const char *describe_lock_result(int result) {
    REQUIRE(result == 0 || errno == EAGAIN || errno == EACCES);
    return result == 0 ? "acquired" : "blocked";
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (rank == 0) {
        int is_writer = is_variant("write"), descriptor = open(argv[2], is_writer ? O_RDWR : O_RDONLY);
        struct flock lock = {.l_type = is_writer ? F_WRLCK : F_RDLCK};
        printf("fcntl=%s", describe_lock_result(fcntl(descriptor, F_SETLK, &lock)));
        if (is_writer) printf(" lockf=%s", describe_lock_result(lockf(descriptor, F_TLOCK, 0)));
        puts("");
        REQUIRE(close(descriptor) == 0);
    }
    advance_model();
    return MPI_Finalize();
}
