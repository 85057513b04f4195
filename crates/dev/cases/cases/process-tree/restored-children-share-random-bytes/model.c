/* Calls getrandom at its start, and in two children at its end. */
#include "unmodified.h"
#include <sys/random.h>
#include <sys/wait.h>

static uint64_t get_random_number(void) {
    uint64_t number;
    REQUIRE(getrandom(&number, sizeof number, 0) == sizeof number);
    return number;
}

static uint64_t get_random_number_of_child(void) {
    int ends[2];
    uint64_t number;
    REQUIRE(pipe(ends) == 0);
    pid_t child = fork();
    if (child == 0) {
        number = get_random_number();
        _exit(write(ends[1], &number, sizeof number) != sizeof number);
    }
    REQUIRE(read(ends[0], &number, sizeof number) == sizeof number && waitpid(child, NULL, 0) == child);
    close(ends[0]), close(ends[1]);
    return number;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    get_random_number();
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    /* The kernel can renew the key at any time, which hides the bug in one pair. */
    int equal_count = 0;
    for (int index = 0; index < 3; index++) {
        get_random_number();
        equal_count += get_random_number_of_child() == get_random_number_of_child();
    }
    if (rank == 0) printf("equal_count=%d\n", equal_count);
    return finalize_model();
}
