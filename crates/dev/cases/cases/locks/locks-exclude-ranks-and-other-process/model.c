/* model KIND DIRECTORY: the holder of the lock has the only entry of DIRECTORY. Another process holds a read lock on bytes 10
 * to 19 of "records". */
#include "unmodified.h"

#include <signal.h>
#include <sys/file.h>
#include <sys/stat.h>

static int open_and_lock(const char *name, int waits) {
    int descriptor = open(name, is_variant("directory") ? O_RDONLY : O_RDWR);
    REQUIRE((is_variant("record") ? lockf(descriptor, waits ? F_LOCK : F_TLOCK, 0) : flock(descriptor, LOCK_EX | (waits ? 0 : LOCK_NB))) == 0);
    return descriptor;
}

static void ignore_signal(int number) { (void)number; }

static void check_ranges(void) {
    int descriptor = open("records", O_RDWR);
    struct flock own = {.l_type = F_RDLCK, .l_start = 5, .l_len = 10}, whole = {.l_type = F_WRLCK}, conflict = whole;
    REQUIRE(fcntl(descriptor, F_SETLK, &own) == 0);
    REQUIRE(fcntl(descriptor, F_GETLK, &conflict) == 0 && conflict.l_type == F_RDLCK && conflict.l_start == 10 && conflict.l_len == 10);
    REQUIRE(fcntl(descriptor, F_SETLK, &whole) == -1 && errno == EAGAIN);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, NULL);
    ualarm(50000, 50000);
    REQUIRE(fcntl(descriptor, F_SETLKW, &whole) == -1 && errno == EINTR);
    ualarm(0, 0);
    /* A lock of the description conflicts with those of the process. */
    conflict = (struct flock){.l_type = F_WRLCK, .l_len = 10};
    REQUIRE(fcntl(descriptor, F_OFD_GETLK, &conflict) == 0 && conflict.l_type == F_RDLCK && conflict.l_start == 5 && conflict.l_len == 10);
    REQUIRE(fcntl(descriptor, F_OFD_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 20}) == 0 && close(descriptor) == 0);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    char holder[4096];
    snprintf(holder, sizeof holder, "%s/holder", argv[2]);
    if (rank == 0 && is_variant("record")) check_ranges();
    for (int step = 0; step < 30; step++) {
        if (step % rank_count == rank) close(open_and_lock("uncontended", 0));
        int descriptor = open_and_lock("contended", 1);
        REQUIRE(mkdir(holder, 0777) == 0);
        usleep(1000);
        REQUIRE(rmdir(holder) == 0 && close(descriptor) == 0);
        advance_model();
    }
    return finalize_model();
}
