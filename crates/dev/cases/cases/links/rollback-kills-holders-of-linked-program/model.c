/* model END_PATH: 48 MiB of random words that stay unwritten, and a reduction per step until END_PATH exists. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#ifdef USES_API
#include <respare.h>
#endif

enum { WORD_COUNT = 48 << 17 };

static uint64_t compute_word(uint64_t index) { return (index * 0x9E3779B97F4A7C15ULL) * (index + 12345) >> 32; }

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    uint64_t wrong_count = 0, *words = malloc(8 * WORD_COUNT);
    for (size_t index = 0; index < WORD_COUNT; index++) words[index] = compute_word(index);
#ifdef USES_API
    if (respare_init() < 0) return 9;
#endif
    for (int step = 0, has_ended = 0; !has_ended; step++) {
#ifdef USES_API
        if (respare_checkpoint(step) < 0) return 9;
#endif
        usleep(50000);
        has_ended = !access(argv[1], F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &has_ended, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    for (size_t index = 0; index < WORD_COUNT; index++) wrong_count += words[index] != compute_word(index);
    printf("wrong_count=%lu\n", wrong_count);
#ifdef USES_API
    if (respare_finalize() < 0) return 9;
#endif
    return MPI_Finalize();
}
