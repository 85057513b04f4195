/* Rank 0 passes a buffer to a thread with one blocking write. The thread reads once the file argv[1] exists. */
#include <pthread.h>

#include "unmodified.h"

static int pipe_descriptors[2];
static long byte_count;
static char buffer[1 << 20];

static void *count_bytes(void *release_path) {
    char block[4096];
    ssize_t length;
    while (access(release_path, F_OK)) usleep(10000);
    while ((length = read(pipe_descriptors[0], block, sizeof block)) > 0) byte_count += length;
    return NULL;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_FUNNELED);
    for (int step = 0; step < 30; step++) advance_model();
    if (rank == 0) {
        pthread_t reader;
        REQUIRE(!pipe(pipe_descriptors) && !pthread_create(&reader, NULL, count_bytes, argv[1]));
        fputs("writing\n", stderr);
        REQUIRE(write(pipe_descriptors[1], buffer, sizeof buffer) > 0);
        REQUIRE(!close(pipe_descriptors[1]) && !pthread_join(reader, NULL));
        printf("byte_count=%ld\n", byte_count);
    }
    return MPI_Finalize();
}
