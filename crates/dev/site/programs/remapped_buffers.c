/* Exchanges large messages in a ring, from buffers whose pages every step replaces at the same
 * addresses, and checks every word. Each method of replacement is used in consecutive steps.
 *
 * It ends after the last method, or repeats them for as long as $THROTTLE_FILE exists. $METHOD selects
 * one method instead, which may also be "inline": a system call that no hook in libc can see. */
#define _GNU_SOURCE
#include <malloc.h>
#include <mpi.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MESSAGE_BYTES = 512 << 10, WORD_COUNT = MESSAGE_BYTES / sizeof(uint64_t), BUFFER_BYTES = 2 * MESSAGE_BYTES };
enum { PAGE_BYTES = 4096, STEPS_PER_METHOD = 3, WRITABLE = PROT_READ | PROT_WRITE };
enum { ANONYMOUS = MAP_PRIVATE | MAP_ANONYMOUS, MOVE = MREMAP_MAYMOVE | MREMAP_FIXED };

/* No other mapping comes near these addresses while they are unmapped. */
static char *const BUFFER = (char *)(1L << 40), *const OTHER_BUFFER = (char *)(3L << 39);
static long step;

#define CHECK(condition) \
    ((condition) ? 0 : (fprintf(stderr, "%s is false in step %ld\n", #condition, step), MPI_Abort(MPI_COMM_WORLD, 1)))

/* Without MAP_FIXED, which is an unmapping of its own. */
static void *map_unused(char *address) {
    CHECK(mmap(address, BUFFER_BYTES, WRITABLE, ANONYMOUS, -1, 0) == address);
    return address;
}

static void *use_munmap(void *unused) {
    CHECK(!munmap(BUFFER, BUFFER_BYTES));
    return map_unused(BUFFER);
}

static void *use_mmap(void *unused) { return mmap(BUFFER, BUFFER_BYTES, WRITABLE, ANONYMOUS | MAP_FIXED, -1, 0); }

static void *use_madvise(void *unused) {
    CHECK(!madvise(BUFFER + MESSAGE_BYTES - PAGE_BYTES, 2 * PAGE_BYTES, MADV_DONTNEED));
    return BUFFER;
}

static void *use_mremap_source(void *unused) {
    CHECK(mremap(BUFFER, BUFFER_BYTES, BUFFER_BYTES, MOVE, OTHER_BUFFER) == OTHER_BUFFER);
    CHECK(!munmap(OTHER_BUFFER, BUFFER_BYTES));
    return map_unused(BUFFER);
}

static void *use_mremap_target(void *unused) {
    return mremap(map_unused(OTHER_BUFFER), BUFFER_BYTES, BUFFER_BYTES, MOVE, BUFFER);
}

static void *use_thread(void *unused) {
    pthread_t thread;
    CHECK(!pthread_create(&thread, NULL, use_munmap, NULL) && !pthread_join(thread, NULL));
    return BUFFER;
}

/* free calls munmap or brk inside libc, as the threshold decides. */
static void *reallocate_buffer(int threshold_bytes) {
    static void *volatile block;
    mallopt(M_MMAP_THRESHOLD, threshold_bytes);
    free(block);
    return block = malloc(4 * BUFFER_BYTES);
}

static void *use_free(void *unused) { return reallocate_buffer(MESSAGE_BYTES); }

static void *use_heap(void *unused) { return (char *)reallocate_buffer(16 * BUFFER_BYTES) + 2 * BUFFER_BYTES; }

static void *use_syscall(void *unused) {
    return (void *)syscall(SYS_mmap, BUFFER, (long)BUFFER_BYTES, WRITABLE, ANONYMOUS | MAP_FIXED, -1, 0L);
}

static void *use_many_ranges(void *unused) {
    for (long index = 0; index < 300; index++) CHECK(!munmap(OTHER_BUFFER + index * PAGE_BYTES, PAGE_BYTES));
    return use_munmap(NULL);
}

/* Here MPI copies the message to a buffer of its own, which its libc maps and unmaps. */
static void *use_library_buffer(void *unused) { return BUFFER; }

static void *use_shmdt(void *unused) {
    if (step > 0) CHECK(!shmdt(OTHER_BUFFER));
    int segment = shmget(IPC_PRIVATE, BUFFER_BYTES, 0600);
    CHECK(shmat(segment, OTHER_BUFFER, 0) == OTHER_BUFFER && !shmctl(segment, IPC_RMID, NULL));
    return OTHER_BUFFER;
}

static void *use_inline(void *unused) {
    long result = SYS_munmap;
    __asm__ volatile("syscall" : "+a"(result) : "D"(BUFFER), "S"((long)BUFFER_BYTES) : "rcx", "r11", "memory");
    return map_unused(BUFFER);
}

#define METHOD(name) {#name, use_##name}
static const struct method {
    const char *name;
    void *(*replace_pages)(void *);
} METHODS[] = {METHOD(munmap), METHOD(mmap), METHOD(madvise), METHOD(mremap_source), METHOD(mremap_target),
               METHOD(thread), METHOD(free), METHOD(heap), METHOD(syscall), METHOD(many_ranges),
               METHOD(library_buffer),
               /* These two run only if they are selected. No image can hold a System V segment. */
               METHOD(shmdt), METHOD(inline)};
enum { METHOD_COUNT = sizeof METHODS / sizeof *METHODS, DEFAULT_METHOD_COUNT = METHOD_COUNT - 2 };

static uint64_t compute_word(int rank, int index) { return (uint64_t)(step + 1) << 32 | (uint64_t)rank << 24 | index; }

int main(int argc, char **argv) {
    int rank, rank_count, first_index = 0, method_count = DEFAULT_METHOD_COUNT;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    fprintf(stderr, "program started\n");
    for (int index = 0; index < METHOD_COUNT; index++)
        if (getenv("METHOD") && !strcmp(getenv("METHOD"), METHODS[index].name)) first_index = index, method_count = 1;
    int target = (rank + 1) % rank_count, source = (rank + rank_count - 1) % rank_count;
    map_unused(BUFFER);
    for (int is_running = 1; is_running; step++) {
        const struct method *method = &METHODS[first_index + step / STEPS_PER_METHOD % method_count];
        uint64_t *outgoing = method->replace_pages(NULL), *incoming = outgoing + WORD_COUNT;
        CHECK(outgoing != MAP_FAILED);
        for (int index = 0; index < WORD_COUNT; index++) outgoing[index] = compute_word(rank, index);
        if (method->replace_pages == use_library_buffer)
            MPI_Sendrecv_replace(incoming = outgoing, MESSAGE_BYTES, MPI_BYTE, target, 0, source, 0, MPI_COMM_WORLD,
                                 MPI_STATUS_IGNORE);
        else
            MPI_Sendrecv(outgoing, MESSAGE_BYTES, MPI_BYTE, target, 0, incoming, MESSAGE_BYTES, MPI_BYTE, source, 0,
                         MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        int index = 0;
        while (index < WORD_COUNT && incoming[index] == compute_word(source, index)) index++;
        if (index < WORD_COUNT) fprintf(stderr, "corrupt message after %s in step %ld\n", method->name, step);
        const char *throttle_file = getenv("THROTTLE_FILE");
        is_running = step + 1 < method_count * STEPS_PER_METHOD || (throttle_file && access(throttle_file, F_OK) == 0);
        MPI_Allreduce(MPI_IN_PLACE, &is_running, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("checked messages: %ld\n", step * rank_count);
    return MPI_Finalize();
}
