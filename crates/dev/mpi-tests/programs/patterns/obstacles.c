/* Kernel state that an image cannot hold. The argument selects one kind, which lasts to the end. */
#include "patterns.h"

#include <arpa/inet.h>
#include <dirent.h>
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>

static void create_socket(void) { CHECK(socket(AF_INET, SOCK_STREAM, 0) >= 0); }
static void create_child(void) { CHECK(popen("cat", "w")); }
static void create_zombie(void) { if (!fork()) _exit(0); }
static void create_orphan(void) { CHECK(!system("sleep 100 > /dev/null 2>&1 &")); }
static void create_watch(void) { CHECK(inotify_init() >= 0); }
static void create_terminal(void) { open_file("/dev/ptmx", O_RDWR | O_NOCTTY); }
static void create_reserved_number(void) { CHECK(dup2(open_file("input", O_RDONLY), 1000) == 1000); }
static void create_reserved_path(void) { CHECK(dup2(open_file("/usr", O_PATH), 1000) == 1000); }
static void create_input_lock(void) { CHECK(rank || !flock(open_file("input", O_RDONLY), LOCK_EX)); }
static void create_foreign_proc_file(void) { open_file(format_text("/proc/%d/stat", getppid()), O_RDONLY); }
static void create_partial_text(void) { CHECK(read(open_file("/proc/self/status", O_RDONLY), &(char){0}, 1) == 1); }
static void create_semaphore(void) { CHECK(!semctl(semget(IPC_PRIVATE, 1, 0600), 0, IPC_RMID)); }

static void create_seccomp_filter(void) {
    struct sock_fprog program = {1, &(struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    CHECK(!prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program));
}

static void create_named_pipe(void) {
    const char *path = format_text("%s/pipe", getenv("SCRATCH_DIRECTORY"));
    CHECK(!mkfifo(path, 0600) || errno == EEXIST);
    open_file(path, O_RDWR);
}

static void create_partial_listing(void) {
    char entries[64];
    CHECK(getdents64(open_file("/usr/bin", O_RDONLY), entries, sizeof entries) > 0);
}

static void create_stale_epoll_target(void) {
    int ends[2], set = epoll_create1(0);
    CHECK(!pipe(ends) && !epoll_ctl(set, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN}));
    CHECK(dup(ends[0]) >= 0 && !close(ends[0]));
}

static void create_unread_datagram(void) {
    int ends[2];
    CHECK(!socketpair(AF_UNIX, SOCK_DGRAM, 0, ends) && write(ends[0], "x", 1) == 1);
}

static void create_kernel_aio(void) {
    unsigned long context = 0;
    CHECK(!syscall(SYS_io_setup, 1, &context));
}

static void create_foreign_mapping(void) {
    int file = memfd_create("mapping", 0);
    CHECK(!ftruncate(file, 4096) && mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0) != MAP_FAILED);
    close(file);
}

static void create_shared_hard_link(void) {
    const char *path = format_text("%s/shared", getenv("SCRATCH_DIRECTORY"));
    open_file(path, O_RDWR | O_CREAT);
    CHECK(!link(path, get_temporary_path("")));
}

static void ignore_timer(union sigval value) {}

static void create_timer_thread(void) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = ignore_timer};
    CHECK(!timer_create(CLOCK_MONOTONIC, &event, &timer));
}

static void create_thread_signal(void) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, NULL);
    raise(SIGUSR1);
}

static void create_robust_mutex(void) {
    static pthread_mutex_t mutex;
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes), pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    CHECK(!pthread_mutex_init(&mutex, &attributes) && !pthread_mutex_lock(&mutex));
}

static void create_directory_notification(void) {
    CHECK(!fcntl(open_file("/usr/bin", O_RDONLY), F_NOTIFY, DN_CREATE));
}

static void create_peek_offset(void) {
    int ends[2], offset = 0;
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    CHECK(!setsockopt(ends[0], SOL_SOCKET, SO_PEEK_OFF, &offset, sizeof offset));
}

/* The call fails on a processor without protection keys. */
static void create_protection_key(void) { syscall(SYS_pkey_alloc, 0, 0); }

static void create_namespace(void) { CHECK(!unshare(CLONE_FS)); }

#define OBSTACLE(name) {"[" #name "]", create_##name}
static const struct { const char *name; void (*create)(void); } obstacles[] = {
    OBSTACLE(socket), OBSTACLE(child), OBSTACLE(zombie), OBSTACLE(orphan), OBSTACLE(watch),
    OBSTACLE(terminal), OBSTACLE(reserved_number), OBSTACLE(input_lock), OBSTACLE(foreign_proc_file),
    OBSTACLE(partial_text), OBSTACLE(seccomp_filter), OBSTACLE(semaphore),
    OBSTACLE(named_pipe), OBSTACLE(partial_listing), OBSTACLE(stale_epoll_target),
    OBSTACLE(unread_datagram), OBSTACLE(kernel_aio), OBSTACLE(foreign_mapping),
    OBSTACLE(shared_hard_link), OBSTACLE(timer_thread), OBSTACLE(thread_signal),
    OBSTACLE(robust_mutex), OBSTACLE(reserved_path), OBSTACLE(directory_notification),
    OBSTACLE(peek_offset), OBSTACLE(protection_key), OBSTACLE(namespace),
};

static void run_obstacle(void) {
    obstacles[current->choices[0]].create();
    FOR_EACH_STEP;
}

int main(int argc, char **argv) {
    /* Two ranks run each pattern. */
    for (size_t index = 0; index < 2 * sizeof obstacles / sizeof *obstacles; index++)
        add_pattern(format_text("%s%zu", obstacles[index / 2].name, index), run_obstacle, index / 2, 0, 0);
    return run_patterns(argc, argv);
}
