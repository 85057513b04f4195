/* Three threads write to the file argv[1] in each of 6000 periods of 10 ms, each with its own descriptor and kind of call. MPI
 * is called only before the first period. */
#define _GNU_SOURCE
#include "unmodified.h"
#include <pthread.h>
#include <sys/uio.h>

enum { WRITE, VECTOR_WRITE, COPY, KIND_COUNT };
static int files[KIND_COUNT], source;

static void *write_periodically(void *argument) {
    long kind = (long)argument;
    for (int index = 0; index < 6000; index++) {
        REQUIRE((kind == WRITE          ? write(files[kind], "x", 1)
                 : kind == VECTOR_WRITE ? pwritev2(files[kind], &(struct iovec){"x", 1}, 1, -1, 0)
                                        : copy_file_range(source, &(off_t){0}, files[kind], NULL, 1, 0)) == 1);
        usleep(10000);
    }
    return NULL;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_FUNNELED);
    for (int step = 0; step < 30; step++) advance_model();
    for (int kind = 0; kind < KIND_COUNT; kind++) files[kind] = open(argv[1], O_WRONLY);
    source = open(argv[2], O_RDONLY);
    for (long kind = WRITE + 1; kind < KIND_COUNT; kind++) REQUIRE(!pthread_create(&(pthread_t){0}, NULL, write_periodically, (void *)kind));
    write_periodically((void *)WRITE);
    return MPI_Finalize();
}
