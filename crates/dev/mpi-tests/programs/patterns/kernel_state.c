/* One pattern for each kind of kernel state that an image saves, apart from the content of files. */
#include "patterns.h"

#include <dirent.h>
#include <locale.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/times.h>
#include <sys/uio.h>
#include <time.h>

/* Another pattern changes the working directory. */
static const char *get_path(const char *suffix) {
    return format_text("%s/%s%s", launch_directory, current->name, suffix);
}

static void run_duplicates(void) {
    int first = open_file(get_path(""), O_RDWR | O_CREAT | O_CLOEXEC);
    int second = fcntl(first, F_DUPFD, 700), reader = open_file(get_path(""), O_RDWR | O_NONBLOCK);
    FOR_EACH_STEP {
        write_text(STEP % 2 ? first : second, create_line());
        record_rest(reader);
        CHECK(fcntl(first, F_GETFD) == FD_CLOEXEC && fcntl(second, F_GETFD) == 0);
        CHECK(!(fcntl(second, F_GETFL) & O_NONBLOCK) && fcntl(reader, F_GETFL) & O_NONBLOCK);
    }
}

/* The numbers pass those that MPI uses during a restore. */
static void run_many_descriptors(void) {
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    CHECK(!setrlimit(RLIMIT_NOFILE, &limit));
    int files[1000] = {open_file(get_path(""), O_WRONLY | O_CREAT)};
    for (int index = 1; index < 1000; index++) CHECK((files[index] = dup(files[0])) >= 0);
    FOR_EACH_STEP write_text(files[STEP % 2 ? 999 - STEP : STEP], create_line());
}

static void run_locks(void) {
    const char *suffixes[] = {".flock", ".posix", ".description"};
    int holders[3], testers[3];
    for (int index = 0; index < 3; index++) {
        holders[index] = open_file(get_path(suffixes[index]), O_RDWR | O_CREAT);
        testers[index] = open_file(get_path(suffixes[index]), O_RDWR);
    }
    struct flock lock = {.l_type = F_WRLCK, .l_start = 5, .l_len = 10};
    CHECK(!flock(holders[0], LOCK_EX) && !fcntl(holders[1], F_SETLK, &lock));
    CHECK(!fcntl(holders[2], F_OFD_SETLK, &lock));
    FOR_EACH_STEP {
        CHECK(flock(testers[0], LOCK_SH | LOCK_NB) == -1);
        for (int index = 1; index < 3; index++) {
            struct flock conflict = {.l_type = F_RDLCK};
            CHECK(!fcntl(testers[index], F_OFD_GETLK, &conflict) && conflict.l_type == F_WRLCK);
            CHECK(conflict.l_start == 5 && conflict.l_len == 10 && (conflict.l_pid < 0) == index - 1);
        }
    }
}

static void run_sealed_memory_file(void) {
    int file = memfd_create("sealed", MFD_ALLOW_SEALING);
    CHECK(!ftruncate(file, 4096) && !fcntl(file, F_ADD_SEALS, F_SEAL_GROW));
    char *views[2], byte;
    for (int index = 0; index < 2; index++)
        views[index] = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    FOR_EACH_STEP {
        views[0][STEP] = STEP + 1;
        CHECK(views[1][STEP] == STEP + 1 && read(file, &byte, 1) == 1 && byte == STEP + 1);
        CHECK(fcntl(file, F_GET_SEALS) == F_SEAL_GROW);
    }
    record_bytes(views[1], 4096);
}

static void run_mapping_without_descriptor(void) {
    int file = open_file(get_path(""), O_RDWR | O_CREAT);
    CHECK(!ftruncate(file, 8192));
    char *mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 4096);
    close(file);
    FOR_EACH_STEP memcpy(mapping + STEP * LINE_BYTES, create_line(), LINE_BYTES);
}

static void run_devices_and_proc_files(void) {
    const char *paths[] = {"/dev/zero", "/dev/urandom", "/proc/self/statm", "/proc/meminfo",
                           "/sys/devices/system/cpu/online"};
    int files[5], null = open_file("/dev/null", O_WRONLY), root = open_file("/usr", O_PATH);
    for (int index = 0; index < 5; index++) files[index] = open_file(paths[index], O_RDONLY);
    FOR_EACH_STEP {
        char bytes[2];
        for (int index = 0; index < 5; index++) CHECK(pread(files[index], bytes, 2, 0) == 2);
        write_text(null, "text");
        CHECK(!faccessat(root, "bin", F_OK, 0));
    }
}

/* Its text grows in each step, and after a restore. */
static void run_generated_file_at_its_end(void) {
    int file = open_file("/proc/self/maps", O_RDONLY), short_file = open_file("/proc/self/statm", O_RDONLY);
    char text[4096];
    while (read(file, text, sizeof text) > 0) {}
    FOR_EACH_STEP {
        CHECK(read(file, text, 1) == 0 && (!STEP || read(short_file, text, 1) == 0));
        CHECK(!lseek(short_file, 0, SEEK_SET) && read(short_file, text, sizeof text) > 0);
    }
}

/* The listing exceeds libc's buffer, and a restore creates the entries in another order. */
static void run_long_listing(void) {
    enum { ENTRIES_PER_STEP = 6 };
    char seen[STEP_COUNT * ENTRIES_PER_STEP] = {0}, marked_name[NAME_MAX + 1];
    const char *path = strdup(current->choices[0] ? get_temporary_path("") : get_path(""));
    CHECK(!mkdir(path, 0755));
    for (size_t index = 0; index < sizeof seen; index++)
        close(open_file(format_text("%s/%0200zu", path, index * 7 % sizeof seen), O_WRONLY | O_CREAT));
    DIR *stream = opendir(path);
    struct dirent *entry;
    long mark = 0;
    FOR_EACH_STEP {
        for (int count = 0; count < ENTRIES_PER_STEP;) {
            long position = telldir(stream);
            CHECK((entry = readdir(stream)));
            if (entry->d_name[0] == '.') continue;
            CHECK(!seen[atoi(entry->d_name)]++);
            if (count++ == 1 && !STEP) mark = position, strcpy(marked_name, entry->d_name);
        }
    }
    while ((entry = readdir(stream))) CHECK(entry->d_name[0] == '.');
    seekdir(stream, mark);
    CHECK(!strcmp(readdir(stream)->d_name, marked_name));
    size_t entry_count = 0;
    for (rewinddir(stream); readdir(stream);) entry_count++;
    CHECK(entry_count == sizeof seen + 2 && !closedir(stream));
}

/* The file is mapped as code, and overwritten in place. */
static void run_overwritten_code(void) {
    int file = open_file(current->choices[0] ? get_temporary_path("") : get_path(""), O_RDWR | O_CREAT);
    /* mov eax, 0; ret */
    CHECK(write(file, "\xb8\0\0\0\0\xc3", 6) == 6);
    int (*function)(void) = mmap(NULL, 4096, PROT_READ | PROT_EXEC, MAP_PRIVATE, file, 0);
    CHECK(function != MAP_FAILED);
    FOR_EACH_STEP CHECK(pwrite(file, &STEP, sizeof STEP, 1) == sizeof STEP && function() == STEP);
}

static void run_inode_of_closed_file(void) {
    struct stat first, status;
    const char *path = strdup(get_temporary_path(""));
    CHECK(!close(open_file(path, O_WRONLY | O_CREAT)) && !stat(path, &first));
    FOR_EACH_STEP CHECK(!stat(path, &status) && status.st_ino == first.st_ino && status.st_dev == first.st_dev);
}

static void run_inode_of_memory_file(void) {
    struct stat first, status;
    int file = memfd_create("inode", 0);
    CHECK(!fstat(file, &first));
    FOR_EACH_STEP CHECK(!fstat(file, &status) && status.st_ino == first.st_ino);
}

static void pass_lines(int reader, int writer) {
    FOR_EACH_STEP {
        char bytes[LINE_BYTES / 2];
        write_text(writer, create_line());
        CHECK(read(reader, bytes, sizeof bytes) == sizeof bytes);
        record_bytes(bytes, sizeof bytes);
    }
    close(writer);
    record_rest(reader);
    close(reader);
}

static void run_pipe(void) {
    int ends[2];
    CHECK(!pipe2(ends, O_NONBLOCK) && fcntl(ends[0], F_SETPIPE_SZ, 8192) == 8192);
    int copy = dup(ends[0]);
    pass_lines(ends[0], ends[1]);
    CHECK(fcntl(copy, F_GETPIPE_SZ) == 8192);
}

static void run_pipe_without_writer(void) {
    int ends[2];
    char line[LINE_BYTES];
    CHECK(!pipe(ends));
    for (int index = 0; index < STEP_COUNT; index++) write_text(ends[1], create_line());
    close(ends[1]);
    FOR_EACH_STEP {
        CHECK(read(ends[0], line, LINE_BYTES) == LINE_BYTES);
        record_bytes(line, LINE_BYTES);
    }
    CHECK(read(ends[0], line, 1) == 0);
}

static void run_socket_pairs(void) {
    int first[2], second[2];
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, first) && !socketpair(AF_UNIX, SOCK_DGRAM, 0, second));
    pass_lines(first[0], first[1]);
    char byte;
    CHECK(write(second[0], "x", 1) == 1 && read(second[1], &byte, 1) == 1);
}

static void run_event_loop(void) {
    int set = epoll_create1(0), counter = eventfd(0, 0), semaphore = eventfd(100, EFD_SEMAPHORE);
    int timer = timerfd_create(CLOCK_MONOTONIC, 0), alias = dup(counter);
    struct itimerspec setting = {.it_value.tv_sec = 5000};
    struct epoll_event event = {.events = EPOLLIN, .data.u64 = 0x1234567890}, events[2];
    CHECK(!timerfd_settime(timer, 0, &setting, NULL) && !epoll_ctl(set, EPOLL_CTL_ADD, timer, &event));
    event.data.u64 = 7;
    CHECK(!epoll_ctl(set, EPOLL_CTL_ADD, counter, &event));
    FOR_EACH_STEP {
        eventfd_t value;
        CHECK(epoll_wait(set, events, 2, 0) == (STEP > 0) && (!STEP || events[0].data.u64 == 7));
        CHECK(!STEP || (!eventfd_read(counter, &value) && value == (eventfd_t)STEP));
        CHECK(!eventfd_write(alias, STEP + 1) && !eventfd_read(semaphore, &value) && value == 1);
        CHECK(!timerfd_gettime(timer, &setting) && setting.it_value.tv_sec > 4000);
    }
}

static void run_working_directory(void) {
    CHECK(!mkdir(get_path(""), 0755) && !chdir(get_path("")));
    FOR_EACH_STEP {
        char path[PATH_MAX];
        if (STEP % 6 == 2) CHECK(!mkdir("next", 0755) && !chdir("next"));
        int file = open_file("log", O_WRONLY | O_CREAT | O_APPEND);
        write_text(file, getcwd(path, sizeof path) + strlen(launch_directory));
        close(file);
    }
}

static void run_process_attributes(void) {
    struct rlimit limit = {0, 4096};
    umask(027);
    CHECK(!setrlimit(RLIMIT_MSGQUEUE, &limit) && !prctl(PR_SET_THP_DISABLE, 1L, 0L, 0L, 0L));
    FOR_EACH_STEP {
        CHECK(umask(027) == 027 && prctl(PR_GET_THP_DISABLE, 0L, 0L, 0L, 0L) == 1);
        CHECK(!getrlimit(RLIMIT_MSGQUEUE, &limit) && limit.rlim_cur == 0 && limit.rlim_max == 4096);
    }
}

static void run_priority(void) {
    int nice_value = nice(1);
    CHECK(!prctl(PR_SET_TIMERSLACK, 70000L, 0L, 0L, 0L));
    FOR_EACH_STEP CHECK(nice(0) == nice_value && prctl(PR_GET_TIMERSLACK, 0L, 0L, 0L, 0L) == 70000);
}

static atomic_int is_locale_thread_stopped;
static void *change_locale(void *unused) {
    for (int count = 0; !is_locale_thread_stopped; count++) {
        setlocale(LC_ALL, count % 2 ? "C" : "C.UTF-8");
        if (count % 200 == 0) usleep(1000);
    }
    return NULL;
}

/* A lock with a stale owner would block the thread forever. */
static void run_locale_lock(void) {
    pthread_t thread;
    CHECK(!pthread_create(&thread, NULL, change_locale, NULL));
    FOR_EACH_STEP;
    is_locale_thread_stopped = 1;
    CHECK(!pthread_join(thread, NULL) && setlocale(LC_ALL, "C"));
}

static void run_timers(void) {
    timer_t timers[2];
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR2};
    struct itimerspec setting = {.it_value.tv_sec = 5000, .it_interval.tv_sec = 7};
    struct itimerval interval = {.it_value.tv_sec = 5000, .it_interval.tv_sec = 9};
    for (int index = 0; index < 2; index++) CHECK(!timer_create(CLOCK_MONOTONIC, &event, &timers[index]));
    CHECK(!timer_delete(timers[0]) && !timer_settime(timers[1], 0, &setting, NULL));
    CHECK(!setitimer(ITIMER_VIRTUAL, &interval, NULL) && !alarm(5000));
    FOR_EACH_STEP {
        CHECK(!timer_gettime(timers[1], &setting) && setting.it_value.tv_sec > 4000);
        CHECK(!getitimer(ITIMER_VIRTUAL, &interval) && interval.it_interval.tv_sec == 9);
        CHECK(!getitimer(ITIMER_REAL, &interval) && interval.it_value.tv_sec > 4000);
    }
}

/* `main` has blocked SIGWINCH in all threads. */
static void run_pending_signal(void) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGWINCH);
    int file = signalfd(-1, &set, SFD_NONBLOCK);
    pid_t process_id = getpid();
    FOR_EACH_STEP {
        struct signalfd_siginfo information;
        CHECK((read(file, &information, sizeof information) > 0) == (STEP > 0));
        CHECK(!kill(process_id, SIGWINCH));
    }
}

static void run_cached_ids(void) {
    pid_t process_id = getpid(), thread_id = gettid();
    FOR_EACH_STEP {
        cpu_set_t cpus;
        CHECK(getpid() == process_id && gettid() == thread_id && syscall(SYS_gettid) == thread_id);
        CHECK(!tgkill(process_id, thread_id, 0) && !sched_getaffinity(thread_id, sizeof cpus, &cpus));
        close(open_file(format_text("/proc/%d/status", process_id), O_RDONLY));
    }
}

static double read_clock(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void run_clocks(void) {
    double previous[8] = {0};
    FOR_EACH_STEP {
        struct rusage usage;
        struct tms ticks;
        getrusage(RUSAGE_SELF, &usage);
        double values[8] = {read_clock(CLOCK_MONOTONIC), read_clock(CLOCK_MONOTONIC_RAW),
                            read_clock(CLOCK_BOOTTIME), read_clock(CLOCK_PROCESS_CPUTIME_ID),
                            read_clock(CLOCK_THREAD_CPUTIME_ID), clock() / 1e6, times(&ticks) / 1e2,
                            usage.ru_utime.tv_sec + usage.ru_utime.tv_usec / 1e6};
        for (int index = 0; index < 8; index++)
            CHECK(values[index] >= previous[index] && (!STEP || values[index] < previous[index] + 500));
        memcpy(previous, values, sizeof values);
        /* A new process must have used less CPU time than the saved one. */
        while (!STEP && read_clock(CLOCK_THREAD_CPUTIME_ID) < values[4] + 0.3) {}
    }
}

static pthread_mutex_t recursive_mutex = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
static pthread_mutex_t checking_mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
static pthread_rwlock_t write_lock = PTHREAD_RWLOCK_INITIALIZER;

/* It waits in pthread_mutex_lock during all cuts. */
static void *take_checking_mutex(void *unused) {
    return (void *)(long)(pthread_mutex_lock(&checking_mutex) ?: pthread_mutex_unlock(&checking_mutex));
}

static void run_lock_owners(void) {
    pthread_t thread;
    void *error;
    CHECK(!pthread_mutex_lock(&recursive_mutex) && !pthread_mutex_lock(&checking_mutex));
    CHECK(!pthread_rwlock_wrlock(&write_lock) && !pthread_create(&thread, NULL, take_checking_mutex, NULL));
    FOR_EACH_STEP {
        CHECK(!pthread_mutex_trylock(&recursive_mutex) && !pthread_mutex_unlock(&recursive_mutex));
        CHECK(pthread_rwlock_rdlock(&write_lock) == EDEADLK);
        CHECK(!pthread_rwlock_unlock(&write_lock) && !pthread_rwlock_trywrlock(&write_lock));
    }
    CHECK(!pthread_mutex_unlock(&checking_mutex) && !pthread_join(thread, &error) && !error);
}

enum { WAIT_MILLISECONDS = 30, WAIT_KIND_COUNT = 16 };
static atomic_int wait_counts[WAIT_KIND_COUNT], failed_wait_kind;

/* Returns whether the wait has reported its timeout. */
static int wait_for_timeout(long kind) {
    struct timespec duration = {0, WAIT_MILLISECONDS * 1000000}, deadline;
    struct timeval timeout = {0, WAIT_MILLISECONDS * 1000};
    clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += (deadline.tv_nsec += duration.tv_nsec) / 1000000000;
    deadline.tv_nsec %= 1000000000;
    pthread_mutex_t mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
    pthread_cond_t condition;
    pthread_condattr_t attributes;
    sigset_t set;
    sem_t semaphore;
    int word = 0, error;
    static _Thread_local int ends[2];
    static _Thread_local FILE *stream;
    switch (kind) {
    case 0: return !nanosleep(&duration, NULL);
    case 1: return !usleep(timeout.tv_usec);
    case 2: return !poll(NULL, 0, WAIT_MILLISECONDS);
    case 3: return !select(0, NULL, NULL, NULL, &timeout);
    case 4: return !ppoll(NULL, 0, &duration, NULL);
    case 5: return !clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL);
    case 6: return sigemptyset(&set), sigtimedwait(&set, NULL, &duration) < 0 && errno == EAGAIN;
    case 7:
        sem_init(&semaphore, 0, 0);
        return sem_clockwait(&semaphore, CLOCK_MONOTONIC, &deadline) < 0 && errno == ETIMEDOUT;
    case 8: /* FUTEX_WAIT_BITSET_PRIVATE */
        return syscall(SYS_futex, &word, 137, 0, &deadline, NULL, -1) < 0 && errno == ETIMEDOUT;
    case 9: return !pselect(0, NULL, NULL, NULL, &duration, NULL);
    case 10 ... 14:
        /* The kernel counts this timeout in ticks, so it can end one tick early. */
        timeout.tv_usec += 10000;
        if (!stream) {
            socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
            setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &(int){4096}, sizeof(int));
            setvbuf(stream = fdopen(ends[0], kind == 14 ? "w" : "r"), NULL, _IONBF, 0);
        }
        setsockopt(ends[0], SOL_SOCKET, kind < 13 ? SO_RCVTIMEO : SO_SNDTIMEO, &timeout, sizeof timeout);
        do
            error = kind == 10   ? recv(ends[0], &word, 1, 0)
                    : kind == 11 ? read(ends[0], &word, 1)
                    : kind == 12 ? fgetc(stream)
                    : kind == 13 ? write(ends[0], &word, 1)
                                 : fputc(0, stream);
        while (error >= 0);
        return errno == EAGAIN;
    default:
        pthread_condattr_init(&attributes), pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
        pthread_cond_init(&condition, &attributes), pthread_mutex_lock(&mutex);
        while (!(error = pthread_cond_timedwait(&condition, &mutex, &deadline))) {}
        return !pthread_mutex_unlock(&mutex) && error == ETIMEDOUT;
    }
}

static void *repeat_wait(void *argument) {
    for (long kind = (long)argument;; wait_counts[kind]++) {
        double start = read_clock(CLOCK_MONOTONIC);
        if (!wait_for_timeout(kind) || read_clock(CLOCK_MONOTONIC) - start < WAIT_MILLISECONDS * 0.99e-3)
            failed_wait_kind = kind + 1;
        pthread_testcancel();
    }
    return NULL;
}

static void run_waits(void) {
    pthread_t threads[WAIT_KIND_COUNT];
    for (long kind = 0; kind < WAIT_KIND_COUNT; kind++)
        CHECK(!pthread_create(&threads[kind], NULL, repeat_wait, (void *)kind));
    FOR_EACH_STEP CHECK((errno = failed_wait_kind) == 0);
    for (int kind = 0; kind < WAIT_KIND_COUNT; kind++) {
        for (int count = wait_counts[kind]; wait_counts[kind] == count;) usleep(1000);
        CHECK(!pthread_cancel(threads[kind]) && !pthread_join(threads[kind], NULL));
    }
}

enum { BLOCK_BYTES = 1 << 18, TRANSFER_KIND_COUNT = 4 };
static int transfer_ends[TRANSFER_KIND_COUNT][2];
static char transfer_blocks[TRANSFER_KIND_COUNT][BLOCK_BYTES];

static void *transfer_block(void *argument) {
    long kind = (long)argument;
    int file = transfer_ends[kind][0];
    char *block = transfer_blocks[kind];
    struct iovec parts[] = {{block, 100}, {block + 100, BLOCK_BYTES - 200}, {block + BLOCK_BYTES - 100, 100}};
    return (void *)(kind == 0   ? write(file, block, BLOCK_BYTES)
                    : kind == 1 ? writev(file, parts, 3)
                    : kind == 2 ? sendmsg(file, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 3}, 0)
                                : recv(file, block, BLOCK_BYTES, MSG_WAITALL));
}

/* Each thread has transferred a part of its block at every cut. */
static void run_partial_transfer(void) {
    long kind = current->choices[0];
    int *ends = transfer_ends[kind];
    pthread_t thread;
    void *byte_count;
    char *block = malloc(BLOCK_BYTES), *source = kind == 3 ? block : transfer_blocks[kind];
    for (int index = 0; index < BLOCK_BYTES; index++) source[index] = index % 251;
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && !setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &(int){4096}, sizeof(int)));
    CHECK(!pthread_create(&thread, NULL, transfer_block, (void *)kind) && (kind != 3 || write(ends[1], block, 1) == 1));
    FOR_EACH_STEP CHECK(pthread_tryjoin_np(thread, NULL) == EBUSY);
    CHECK(kind == 3 ? write(ends[1], block + 1, BLOCK_BYTES - 1) == BLOCK_BYTES - 1 : recv(ends[1], block, BLOCK_BYTES, MSG_WAITALL) == BLOCK_BYTES);
    CHECK(!pthread_join(thread, &byte_count) && (long)byte_count == BLOCK_BYTES);
    CHECK(!memcmp(block, transfer_blocks[kind], BLOCK_BYTES));
}

static void ignore_signal(int signal) {}
static void *sleep_forever(void *unused) { return (void *)(long)(sleep(5000) > 4000 ? errno : 0); }

static void run_wait_ended_by_handler(void) {
    pthread_t thread;
    void *error;
    signal(SIGUSR1, ignore_signal);
    CHECK(!pthread_create(&thread, NULL, sleep_forever, NULL));
    FOR_EACH_STEP CHECK(pthread_tryjoin_np(thread, NULL) == EBUSY);
    while (pthread_tryjoin_np(thread, &error) == EBUSY) pthread_kill(thread, SIGUSR1), usleep(1000);
    CHECK((long)error == EINTR);
}

/* It creates files all the time, so cuts find it inside calls on paths. */
static atomic_int written_count, allowed_count;
static void *write_files(void *path) {
    while (written_count < STEP_COUNT * 4) {
        FILE *stream = fopen(path, "a");
        if (!stream) return path;
        if (written_count < allowed_count) fprintf(stream, "%d\n", written_count++);
        fclose(stream);
        usleep(500);
    }
    return NULL;
}

static void run_writer_thread(void) {
    pthread_t thread;
    void *error;
    CHECK(!pthread_create(&thread, NULL, write_files, strdup(get_path(""))));
    FOR_EACH_STEP allowed_count += 4;
    CHECK(!pthread_join(thread, &error) && !error);
}

static int thread_sum;
#pragma omp threadprivate(thread_sum)

static void run_openmp(void) {
    FOR_EACH_STEP {
        int total = 0;
#pragma omp parallel num_threads(3) reduction(+ : total)
        total += thread_sum += STEP;
        RECORD(total);
    }
}

/* The patterns of its rank print to the original stdout again when they end. */
static void run_redirected_streams(void) {
    int original = dup(1);
    CHECK(freopen(get_path(".out"), "w", stdout) && freopen(get_path(".err"), "w", stderr));
    for (STEP = 0; STEP < STEP_COUNT - 2; STEP++, wait_for_cut()) {
        fputs(create_line(), stdout), fputs(create_line(), stderr);
        write_text(original, format_text("%s %s", current->name, create_line()));
    }
    CHECK(!fflush(stdout) && dup2(original, 1) == 1 && !setvbuf(stdout, NULL, _IOLBF, 0));
}

static int early_pipe[2], early_stdout;

static void run_descriptors_before_mpi(void) {
    pass_lines(early_pipe[0], early_pipe[1]);
    write_text(early_stdout, "descriptors_before_mpi\n");
}

int main(int argc, char **argv) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGWINCH), sigprocmask(SIG_BLOCK, &set, NULL);
    if (pipe(early_pipe) || (early_stdout = dup(1)) < 0) return 1;
    ADD_PATTERN(duplicates), ADD_PATTERN(many_descriptors), ADD_PATTERN(locks);
    ADD_PATTERN(sealed_memory_file), ADD_PATTERN(mapping_without_descriptor);
    ADD_PATTERN(devices_and_proc_files), ADD_PATTERN(pipe), ADD_PATTERN(pipe_without_writer);
    ADD_PATTERN(socket_pairs), ADD_PATTERN(event_loop), ADD_PATTERN(working_directory);
    ADD_PATTERN(process_attributes), ADD_PATTERN(timers), ADD_PATTERN(pending_signal);
    ADD_PATTERN(cached_ids), ADD_PATTERN(clocks), ADD_PATTERN(lock_owners), ADD_PATTERN(waits);
    ADD_PATTERN(wait_ended_by_handler), ADD_PATTERN(writer_thread), ADD_PATTERN(openmp);
    ADD_PATTERN(descriptors_before_mpi), ADD_PATTERN(redirected_streams);
    ADD_PATTERN(priority), ADD_PATTERN(locale_lock);
    ADD_PATTERN(generated_file_at_its_end), ADD_PATTERN(inode_of_closed_file), ADD_PATTERN(inode_of_memory_file);
    for (int is_temporary = 0; is_temporary < 2; is_temporary++) {
        add_pattern(format_text("long_listing-%d", is_temporary), run_long_listing, is_temporary, 0, 0);
        add_pattern(format_text("overwritten_code-%d", is_temporary), run_overwritten_code, is_temporary, 0, 0);
    }
    for (int kind = 0; kind < TRANSFER_KIND_COUNT; kind++)
        add_pattern(format_text("partial_transfer-%d", kind), run_partial_transfer, kind, 0, 0);
    return run_patterns(argc, argv);
}
