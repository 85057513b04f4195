/* Exchanges large messages in a ring, from buffers that every step maps again at the same addresses,
 * and checks every word. It ends after $STEP_COUNT steps, or later once $THROTTLE_FILE is absent.
 *
 * With $HIDE_MAPPINGS it maps by direct system calls, which MPI's memory hooks cannot see. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MESSAGE_BYTES = 512 << 10, WORD_COUNT = MESSAGE_BYTES / sizeof(uint64_t) };

static void abort_job(const char *message, long step) {
    fprintf(stderr, "%s in step %ld\n", message, step);
    MPI_Abort(MPI_COMM_WORLD, 1);
    _exit(1);
}

static int replace_pages(void *address, size_t size) {
    int protection = PROT_READ | PROT_WRITE, flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
    if (getenv("HIDE_MAPPINGS"))
        return syscall(SYS_mmap, address, size, protection, flags, -1, 0L) == (long)address;
    return munmap(address, size) == 0 && mmap(address, size, protection, flags, -1, 0) == address;
}

static uint64_t compute_word(long step, int rank, int index) {
    return (uint64_t)(step + 1) << 32 | (uint64_t)rank << 24 | index;
}

int main(int argc, char **argv) {
    int rank, rank_count;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    fprintf(stderr, "program started\n");
    int target = (rank + 1) % rank_count, source = (rank + rank_count - 1) % rank_count;
    /* No other mapping comes near this address while the buffers are unmapped. */
    uint64_t *outgoing = (uint64_t *)(1L << 40), *incoming = outgoing + WORD_COUNT;
    long step = 0;
    for (int is_running = 1; is_running; step++) {
        if (!replace_pages(outgoing, 2 * MESSAGE_BYTES)) abort_job("mmap failed", step);
        for (int index = 0; index < WORD_COUNT; index++)
            outgoing[index] = compute_word(step, rank, index);
        MPI_Sendrecv(outgoing, MESSAGE_BYTES, MPI_BYTE, target, 0, incoming, MESSAGE_BYTES, MPI_BYTE,
                     source, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        for (int index = 0; index < WORD_COUNT; index++)
            if (incoming[index] != compute_word(step, source, index)) abort_job("corrupt message", step);
        const char *throttle_file = getenv("THROTTLE_FILE");
        is_running = step + 1 < atol(getenv("STEP_COUNT")) ||
                     (throttle_file && access(throttle_file, F_OK) == 0);
        MPI_Allreduce(MPI_IN_PLACE, &is_running, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("checked messages: %ld\n", step * rank_count);
    return MPI_Finalize();
}
