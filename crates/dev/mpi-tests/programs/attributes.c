/* Attributes of files, memory and the process that a program sets or reads once, and relies on later. */
#include "common.h"
#include <fcntl.h>
#include <linux/capability.h>
#include <linux/membarrier.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/xattr.h>

enum { PAGE_BYTES = 4096 };

static void synchronize_ranks(void) {
    delay_rank();
    MPI_Barrier(MPI_COMM_WORLD);
}

static char *format_name(const char *directory, const char *prefix, int index) {
    char *name;
    CHECK(asprintf(&name, "%s/%s-%d", directory, prefix, index) > 0);
    return name;
}

static struct stat read_status(const char *path) {
    struct stat status;
    CHECK(!lstat(path, &status));
    return status;
}

static int is_same_file(struct stat first, struct stat second) {
    return first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

static struct stat append_line(const char *path) {
    struct stat status;
    int file = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    CHECK(write(file, "line\n", 5) == 5 && !fstat(file, &status) && !close(file));
    return status;
}

/* Each rank rotates a log, which it follows through a descriptor and the next rank by its name. */
static void run_file_numbers(void) {
    char *log = format_name(".", "log", rank), *old_log = format_name(".", "old-log", rank);
    char *directory = format_name(".", "directory", rank), *result = format_name(directory, "result", rank);
    CHECK(!mkdir(directory, 0755));
    struct stat directory_status = read_status(directory), result_status = append_line(result);
    struct stat log_status = append_line(log), open_status, left_status;
    int reader = open(log, O_RDWR);
    FOR_EACH_STEP {
        if (step % 8 == 0) {
            CHECK(!rename(log, old_log) && is_same_file(read_status(old_log), log_status));
            CHECK(!is_same_file(append_line(log), log_status));
            CHECK(!fstat(reader, &open_status) && is_same_file(open_status, log_status) && !close(reader));
            log_status = read_status(log);
            reader = open(log, O_RDWR);
        }
        MPI_Sendrecv(&log_status, sizeof log_status, MPI_BYTE, right, 0, &left_status, sizeof left_status, MPI_BYTE,
                     left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        delay_rank();
        CHECK(is_same_file(read_status(format_name(".", "log", left)), left_status));
        CHECK(is_same_file(read_status(directory), directory_status));
        CHECK(is_same_file(step % 16 ? read_status(result) : append_line(result), result_status));
        CHECK(!fstat(reader, &open_status) && is_same_file(open_status, log_status));
        MPI_Barrier(MPI_COMM_WORLD);
    }
}

static void run_temporary_directory(void) {
    char *directory = format_name(getenv("SCRATCH_DIRECTORY"), "directory", rank);
    CHECK(!mkdir(directory, 0755));
    append_line(format_name(directory, "file", 0));
    CHECK(!utimensat(AT_FDCWD, directory, (struct timespec[]){{1}, {1}}, 0));
    struct stat first = read_status(directory);
    FOR_EACH_STEP {
        synchronize_ranks();
        CHECK(is_same_file(read_status(directory), first) && read_status(directory).st_mtime == 1);
    }
}

static char *create_advised_page(int advice) {
    char *page = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(page != MAP_FAILED && !madvise(page, PAGE_BYTES, advice));
    *page = 1;
    return page;
}

static void check_fork_advice(char *wiped_page, char *omitted_page) {
    int status;
    pid_t child = fork();
    if (!child) _exit(*wiped_page || !madvise(omitted_page, PAGE_BYTES, MADV_NORMAL));
    CHECK(waitpid(child, &status, 0) == child && status == 0 && *wiped_page && *omitted_page);
}

static int access_oom_score(int new_score) {
    int score;
    FILE *file = fopen("/proc/self/oom_score_adj", new_score ? "w" : "r");
    CHECK(new_score ? fprintf(file, "%d", score = new_score) > 0 : fscanf(file, "%d", &score) == 1);
    CHECK(!fclose(file));
    return score;
}

static void run_process(void) {
    enum { IO_PRIORITY = 2 << 13 | 6, PEAK_BYTES = 128 << 20 };
    char *wiped_page = create_advised_page(MADV_WIPEONFORK), *omitted_page = create_advised_page(MADV_DONTFORK);
    int has_barrier = !syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0);
    /* A container can deny it. */
    personality(personality(-1) | UNAME26);
    int expected_personality = personality(-1), ends[2], value = 7;
    CHECK(!prctl(PR_SET_PDEATHSIG, SIGHUP) && !prctl(PR_SET_KEEPCAPS, 1) && !syscall(SYS_ioprio_set, 1, 0, IO_PRIORITY));
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && !setsockopt(ends[0], SOL_SOCKET, SO_RCVLOWAT, &value, sizeof value));
    CHECK(write(ends[1], "", 1) == 1);
    access_oom_score(1000);
    if (rank % 2) setsid();
    else setpgid(0, 0);
    pid_t session = rank % 2 ? getsid(0) : 0;
    munmap(mmap(NULL, PEAK_BYTES, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0), PEAK_BYTES);
    struct rusage previous, usage;
    CHECK(!getrusage(RUSAGE_SELF, &previous));
    FOR_EACH_STEP {
        synchronize_ranks();
        CHECK(!has_barrier || !syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0));
        CHECK(personality(-1) == expected_personality && syscall(SYS_ioprio_get, 1, 0) == IO_PRIORITY);
        CHECK(!prctl(PR_GET_PDEATHSIG, &value) && value == SIGHUP && prctl(PR_GET_KEEPCAPS) == 1);
        CHECK(!getsockopt(ends[0], SOL_SOCKET, SO_RCVLOWAT, &value, &(socklen_t){sizeof value}) && value == 7);
        CHECK(access_oom_score(0) == 1000);
        CHECK(getpgrp() == getpid() && !kill(-getpid(), 0) && (session != getpid() || getsid(0) == session));
        CHECK(!getrusage(RUSAGE_SELF, &usage) && usage.ru_maxrss >= PEAK_BYTES / 2 / 1024);
        CHECK(usage.ru_minflt >= previous.ru_minflt && usage.ru_nvcsw >= previous.ru_nvcsw);
        previous = usage;
    }
    check_fork_advice(wiped_page, omitted_page);
}

static void run_extended_attribute(void) {
    char *path = format_name(getenv("SCRATCH_DIRECTORY"), "file", rank);
    append_line(path);
    CHECK(!setxattr(path, "user.name", "value", 5, 0));
    FOR_EACH_STEP synchronize_ranks();
}

static void run_dropped_capability(void) {
    CHECK(!prctl(PR_CAPBSET_DROP, CAP_CHOWN));
    FOR_EACH_STEP synchronize_ranks();
}

MAIN(VARIANT(file_numbers), VARIANT(temporary_directory), VARIANT(process), VARIANT(extended_attribute),
     VARIANT(dropped_capability))
