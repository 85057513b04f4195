/* A second thread creates kernel state, makes steps while the file argv[1] exists, and prints that state. */
#include "unmodified.h"
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>

static int epoll_descriptor;

static void add_readable_pipe(int index, uint32_t flags) {
    int descriptors[2];
    struct epoll_event event = {.events = EPOLLIN | flags, .data.u64 = index};
    REQUIRE(!pipe(descriptors) && !epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptors[0], &event));
    REQUIRE(write(descriptors[1], "x", 1) == 1);
    if (flags & EPOLLONESHOT) close(descriptors[1]);
}

static void print_events(void) {
    struct epoll_event events[16];
    int event_count = epoll_wait(epoll_descriptor, events, 16, 0);
    for (int index = 0; index < event_count; index++) printf("%d:%x ", events[index].data.fd, events[index].events);
    puts("events");
}

static long read_locked_kibibytes(void) {
    char line[256];
    long size = -1;
    FILE *file = fopen("/proc/thread-self/status", "r");
    while (fgets(line, sizeof line, file)) sscanf(line, "VmLck: %ld", &size);
    fclose(file);
    return size;
}

static void *run_model(void *argument) {
    static _Alignas(4096) char memory[3][4096];
    const uint32_t flags[] = {EPOLLET, EPOLLONESHOT, 0, EPOLLET | EPOLLEXCLUSIVE, EPOLLET | EPOLLONESHOT};
    epoll_descriptor = epoll_create1(0);
    for (int index = 0; index < 10; index++) {
        add_readable_pipe(index, flags[index % 5]);
        if (index == 4) print_events();
    }
    int scratch = fileno(tmpfile());
    REQUIRE(!ftruncate(scratch, 3 << 20) && pwrite(scratch, memory, sizeof memory, 1 << 20) == sizeof memory);
    REQUIRE(lseek(scratch, 5, SEEK_SET) == 5 && !fcntl(scratch, F_SETSIG, SIGRTMIN));
    REQUIRE(!mlock(memory, sizeof memory) && !munlock(memory[1], sizeof *memory));
    while (!access(variant, F_OK)) advance_model();
    print_events();
    print_events();
    off_t offset = lseek(scratch, 0, SEEK_CUR), data_offset = lseek(scratch, 0, SEEK_DATA);
    printf("offset=%ld data=%ld..%ld signal=%d locked=%ld dumpable=%d\n", offset, data_offset,
           lseek(scratch, data_offset, SEEK_HOLE), fcntl(scratch, F_GETSIG), read_locked_kibibytes(), prctl(PR_GET_DUMPABLE));
    MPI_Finalize();
    return argument;
}

static int destructor_count;
static void count_destructor(void *counter) { ++*(int *)counter; }
static void print_destructor_count(void) { printf("destructor_count=%d\n", destructor_count); }

int main(int argc, char **argv) {
    pthread_t thread;
    pthread_key_t key;
    REQUIRE(!prctl(PR_SET_DUMPABLE, 0L));
    initialize_model(argc, argv, MPI_THREAD_SERIALIZED);
    REQUIRE(!pthread_key_create(&key, count_destructor) && !pthread_setspecific(key, &destructor_count));
    REQUIRE(!atexit(print_destructor_count) && !pthread_create(&thread, NULL, run_model, NULL));
    pthread_exit(NULL);
}
