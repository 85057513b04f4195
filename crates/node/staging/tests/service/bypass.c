/* Uses files without the functions that the preloaded library replaces. argv[1] names the way. */
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <assert.h>
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

/* That many other sites of `syscall` precede the one that is used. */
#ifdef SITE_COUNT
__asm__(".text; .rept " SITE_COUNT "; syscall; .endr");
#endif

static long call_inline(long number, long first, long second, long third, long fourth) {
    register long r10 __asm__("r10") = fourth, r8 __asm__("r8") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8)
                     : "rcx", "r11", "memory");
    return number;
}
#define INLINE(name, a, b, c, d) call_inline(SYS_##name, (long)(a), (long)(b), (long)(c), (long)(d))

static const struct timespec OLD_TIMES[] = {{1000000000, 0}, {1000000000, 0}};
static volatile sig_atomic_t signal_count;

static void count_signal(int number) { signal_count += number == SIGSYS; }

static void write_text(const char *path, int flags, const char *text) {
    int file = open(path, O_WRONLY | flags, 0644);
    assert(file >= 0 && write(file, text, strlen(text)) > 0 && close(file) == 0);
}

static void use_libc_handle(void) {
    void *libc = dlopen("libc.so.6", RTLD_NOW);
#define HIDDEN(name) ((__typeof__(&name))dlsym(libc, #name))
    FILE *stream = HIDDEN(fopen)("input", "a");
    assert(stream && fputs("handle\n", stream) >= 0 && fclose(stream) == 0);
    assert(HIDDEN(mkdir)("tree", 0700) == 0 && HIDDEN(chmod)("input", 0600) == 0);
    assert(close(HIDDEN(open)("tree/first", O_WRONLY | O_CREAT, 0644)) == 0);
    assert(HIDDEN(rename)("tree/first", "tree/second") == 0 && HIDDEN(symlink)("second", "tree/link") == 0);
    assert(HIDDEN(access)("tree/link", R_OK) == 0 && HIDDEN(access)("tree/first", F_OK) == -1);
    char text[32] = "";
    assert(HIDDEN(readlinkat)(AT_FDCWD, "tree/link", text, sizeof text) == 6);
    assert(HIDDEN(statx)(AT_FDCWD, "tree/second", 0, STATX_SIZE, &(struct statx){0}) == 0);
    assert(HIDDEN(statfs)("tree/second", &(struct statfs){0}) == 0);
    assert(read(HIDDEN(open)("input", O_RDONLY), text, sizeof text) > 0 && fputs(text, stdout) >= 0);
}

static int print_entry(const char *path, const struct stat *status, int kind) {
    return printf("%s %ld\n", path, kind == FTW_F ? (long)status->st_size : 0) < 0;
}

/* Looks up staged paths through a handle of the library `name`, and then runs a staged script as `way` says. */
static void look_up_through_handle(const char *name, const char *way) {
    void *libc = dlopen(name, RTLD_NOW);
    write_text("input", O_APPEND, "appended\n");
    assert(mkdir("tree", 0755) == 0 && mkdir("tree/sub", 0755) == 0 && symlink("absent", "link") == 0);
    write_text("tree/sub/script", O_CREAT, "#!/bin/sh\n/bin/cat input\n");
    assert(chmod("tree/sub/script", 0755) == 0);
    for (int flags = 0; flags <= AT_EACCESS; flags += AT_EACCESS)
        assert(HIDDEN(faccessat)(AT_FDCWD, "tree/sub/script", X_OK, flags) == 0);
    assert(HIDDEN(faccessat)(AT_FDCWD, "link", F_OK, AT_SYMLINK_NOFOLLOW) == 0);
    assert(HIDDEN(faccessat)(AT_FDCWD, "link", F_OK, 0) == -1 && HIDDEN(eaccess)("tree", R_OK) == 0);
    struct stat status;
#define HIDDEN_VERSION(name, version) ((int (*)(long, ...))dlvsym(libc, name, "GLIBC_" version))
    assert(HIDDEN_VERSION("__xstat", "2.2.5")(1, "input", &status) == 0 && status.st_size == 15);
    assert(HIDDEN_VERSION("__lxstat64", "2.2.5")(1, "link", &status) == 0 && S_ISLNK(status.st_mode));
    assert(HIDDEN_VERSION("__fxstatat", "2.4")(1, AT_FDCWD, "input", &status, 0) == 0 && status.st_size == 15);
    assert(HIDDEN_VERSION("__readlink_chk", "2.4")((long)"link", (char[8]){0}, 8L, 8L) == 6);
    assert(HIDDEN(scandirat)(AT_FDCWD, "tree/sub", &(struct dirent **){0}, NULL, NULL) == 3);
    assert(HIDDEN(ftw)("tree", print_entry, 8) == 0 && HIDDEN(nftw)("tree", (void *)print_entry, 8, FTW_DEPTH) == 0);
    assert(HIDDEN(ftw)("/dev/null", print_entry, 8) == 0 && fflush(stdout) == 0);
    assert(HIDDEN(syscall)(SYS_stat, "input", &status) == 0 && status.st_size == 15);
    assert(HIDDEN(syscall)(SYS_getpid) == getpid());
    char *words[] = {"tree/sub/script", NULL};
    int exit_status;
    if (strcmp(way, "execve") == 0) HIDDEN(execve)(words[0], words, (char *[]){NULL});
    if (strcmp(way, "execvp") == 0) HIDDEN(execvp)(words[0], words);
    assert(strcmp(way, "spawn") == 0 && HIDDEN(posix_spawn)(NULL, words[0], NULL, NULL, words, NULL) == 0);
    assert(wait(&exit_status) > 0 && exit_status == 0);
}

enum { CODE_SIZE = 4096, WRITABLE = PROT_READ | PROT_WRITE, EXECUTABLE = PROT_READ | PROT_EXEC };

/* Writes a function that opens its argument for reading: mov $2, %eax; xor %esi, %esi; syscall; ret */
static void *generate_code(void *memory) {
    assert(memory != MAP_FAILED);
    return memcpy(memory, "\xb8\x02\0\0\0\x31\xf6\x0f\x05\xc3", 10);
}

static void *map_anonymous(size_t size, int protection) {
    return mmap(NULL, size, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static void check_generated_read(void *code) {
    int file = ((int (*)(const char *))code)("input");
    assert(lseek(file, 0, SEEK_END) == 15 && close(file) == 0);
}

/* Makes code executable as `way` says, in more mappings than a process can have filters. */
static void read_from_generated_code(const char *way) {
    write_text("input", O_APPEND, "appended\n");
    for (int index = 0; index < 2000; index++) {
        char *code = generate_code(map_anonymous(16 * CODE_SIZE, WRITABLE));
        if (strcmp(way, "mprotect") == 0) assert(mprotect(code, CODE_SIZE, EXECUTABLE) == 0);
        if (strcmp(way, "pkey") == 0) assert(pkey_mprotect(code, CODE_SIZE, EXECUTABLE, -1) == 0);
        if (strcmp(way, "syscall") == 0) assert(syscall(SYS_mprotect, code, CODE_SIZE, EXECUTABLE) == 0);
        if (strcmp(way, "inline") == 0) assert(INLINE(mprotect, code, CODE_SIZE, EXECUTABLE, 0) == 0);
        if (strcmp(way, "mmap") == 0 || strcmp(way, "mremap") == 0)
            code = generate_code(map_anonymous(CODE_SIZE, WRITABLE | EXECUTABLE));
        if (strcmp(way, "mremap") == 0)
            code = mremap(code, CODE_SIZE, CODE_SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, (3L << 40) + index * CODE_SIZE);
        if (strcmp(way, "file") == 0) {
            int file = memfd_create("code", 0);
            assert(ftruncate(file, CODE_SIZE) == 0);
            code = mmap(NULL, CODE_SIZE, EXECUTABLE, MAP_SHARED, file, 0);
            generate_code(mmap(NULL, CODE_SIZE, WRITABLE, MAP_SHARED, file, 0));
            close(file);
        }
        if (index < 50 || index % 50 == 0) check_generated_read(code);
    }
    /* Children inherit the filters. */
    assert(system("cat input && /sbin/ldconfig -p > /dev/null") == 0);
}

static void change_attributes(void) {
    assert(mknod("node", S_IFREG | 0640, 0) == 0 && syscall(SYS_mknodat, AT_FDCWD, "other", 0600, 0) == 0);
    assert(syscall(SYS_fchmod, open("input", O_RDONLY), 0640) == 0 && syscall(SYS_chmod, "other", 0700) == 0);
    assert(syscall(SYS_utimensat, AT_FDCWD, "node", OLD_TIMES, 0) == 0);
    assert(syscall(SYS_utimensat, open("input", O_RDONLY), NULL, OLD_TIMES, 0) == 0);
}

/* glibc runs this on a thread that blocks all signals. */
static void write_from_timer(union sigval value) {
    write_text("timer", O_CREAT, "timer\n");
    assert(utimensat(AT_FDCWD, "timer", OLD_TIMES, 0) == 0 && tmpfile());
    assert(write(value.sival_int, "", 1) == 1);
}

static void use_signals(void) {
    struct sigaction action;
    assert(signal(SIGSYS, count_signal) == SIG_DFL && raise(SIGSYS) == 0 && signal_count == 1);
    assert(sigaction(SIGSYS, NULL, &action) == 0 && action.sa_handler == count_signal);
    sigset_t all;
    sigfillset(&all);
    assert(pthread_sigmask(SIG_SETMASK, &all, NULL) == 0);
    assert(INLINE(open, "/dev/null", O_WRONLY, 0, 0) >= 0 && signal_count == 1);
    assert(INLINE(unlink, "absent", 0, 0, 0) == -ENOENT);

    int ends[2], status;
    timer_t timer;
    assert(pipe(ends) == 0);
    struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = write_from_timer,
                             .sigev_value.sival_int = ends[1]};
    assert(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
    assert(timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1}, NULL) == 0);
    assert(read(ends[0], &status, 1) == 1);

    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 1, "input", O_WRONLY | O_APPEND, 0);
    assert(posix_spawnp(NULL, "echo", &actions, NULL, (char *[]){"echo", "spawned", NULL}, environ) == 0);
    assert(wait(&status) > 0 && status == 0);
}

/* Prints what inline calls read after changes through glibc. */
static void read_inline(void) {
    write_text("input", O_APPEND, "appended\n");
    assert(mkdir("tree", 0755) == 0 && symlink("../input", "tree/link") == 0);
    char text[64] = "", target[64] = "";
    struct stat status;
    unsigned long all = -1, mask = 0;
    assert(INLINE(rt_sigprocmask, SIG_BLOCK, &all, NULL, sizeof all) == 0);
    assert(INLINE(rt_sigprocmask, SIG_BLOCK, NULL, &mask, sizeof mask) == 0 && mask >> (SIGTERM - 1) & 1);
    assert(read(INLINE(open, "input", O_RDONLY, 0, 0), text, sizeof text) > 0);
    assert(INLINE(newfstatat, AT_FDCWD, "input", &status, 0) == 0 && INLINE(access, "tree/link", R_OK, 0, 0) == 0);
    assert(INLINE(readlink, "tree/link", target, sizeof target, 0) > 0);
    printf("%s %s %ld\n", text, target, (long)status.st_size);
    assert(rename("input", "tree/moved") == 0 && INLINE(stat, "input", &status, 0, 0) == -ENOENT);
    assert(INLINE(chdir, "tree", 0, 0, 0) == 0 && INLINE(openat, AT_FDCWD, "moved", O_RDONLY, 0) >= 0);
    char directory[4096], entries[4096];
    long length = INLINE(getcwd, directory, sizeof directory, 0, 0);
    assert(length == (long)strlen(directory) + 1 && strcmp(directory, getcwd(NULL, 0)) == 0);
    assert(INLINE(statfs, "../tree/moved", &(struct statfs){0}, 0, 0) == 0);
    int listing = INLINE(open, "..", O_RDONLY | O_DIRECTORY, 0, 0);
    length = INLINE(getdents64, listing, entries, sizeof entries, 0);
    assert(length > 0 && memmem(entries, length, "tree", 5) && !memmem(entries, length, "input", 6));
    assert(INLINE(close, listing, 0, 0, 0) == 0);
}

#ifdef READS_IN_CONSTRUCTOR
__attribute__((constructor)) static void run_constructor(void) { read_inline(); }
#endif

static void copy_input(int number) {
    char text[64];
    long length = read(INLINE(open, "input", O_RDONLY, 0, 0), text, sizeof text);
    assert(number == SIGURG && length > 0 && write(1, text, length) == length);
}

/* Does what Go's runtime does: it has small stacks, sets masks and actions inline, and runs a program inline. */
static void act_as_runtime(void) {
    enum { STACK_SIZE = 32 << 10, PAGE_SIZE = 4096 };
    write_text("input", O_APPEND, "appended\n");
    char *stack = mmap(NULL, PAGE_SIZE + STACK_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    assert(mprotect(stack, PAGE_SIZE, PROT_NONE) == 0);
    stack_t signal_stack = {stack + PAGE_SIZE, 0, STACK_SIZE}, current_stack;
    assert(sigaltstack(&signal_stack, NULL) == 0);
    unsigned long all = -1, previous, action[4];
    assert(INLINE(rt_sigprocmask, SIG_SETMASK, &all, &previous, sizeof all) == 0);
    copy_input(SIGURG);
    assert(sigaction(SIGURG, &(struct sigaction){.sa_handler = copy_input, .sa_flags = SA_ONSTACK}, NULL) == 0);
    assert(INLINE(rt_sigaction, SIGURG, NULL, action, sizeof all) == 0);
    action[3] = all;
    assert(INLINE(rt_sigaction, SIGURG, action, NULL, sizeof all) == 0 && raise(SIGURG) == 0);
    assert(write(1, "pending\n", 8) == 8 && INLINE(rt_sigprocmask, SIG_SETMASK, &previous, NULL, sizeof all) == 0);
    assert(sigaltstack(NULL, &current_stack) == 0 && current_stack.ss_size == STACK_SIZE && !current_stack.ss_flags);
    write_text("script", O_CREAT, "#!/bin/sh\n/bin/cat input\n");
    assert(chmod("script", 0755) == 0);
    INLINE(execve, "./script", ((char *[]){"script", NULL}), NULL, 0);
    abort();
}

/* As a Go program without cgo does. */
static void read_with_own_thread_pointer(void) {
    static long storage[2];
    INLINE(arch_prctl, ARCH_SET_FS, &storage[1], 0, 0);
    INLINE(exit_group, INLINE(open, "input", O_RDONLY, 0, 0) < 0, 0, 0, 0);
}

static void read_with_blocked_signal(void) {
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, &(long){-1}, NULL, sizeof(long));
    INLINE(open, "input", O_RDONLY, 0, 0);
}

static void miss_write(void) {
    long file = INLINE(open, "input", O_RDONLY, 0, 0);
    assert(system("echo appended >> input") == 0);
    INLINE(close, file, 0, 0, 0);
}

static char *map_file(const char *path) {
    int file = open(path, O_RDONLY);
    char *mapping = mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0);
    assert(mapping != MAP_FAILED && close(file) == 0);
    return mapping;
}

int main(int count, char **words) {
    const char *way = words[1];
#define WAY(name) else if (strcmp(way, name) == 0)
    if (count < 2) abort();
    WAY("handle") use_libc_handle();
    WAY("lookup") look_up_through_handle(words[2], words[3]);
    WAY("generate") read_from_generated_code(words[2]);
    WAY("segment") {
        int segment = shmget(IPC_PRIVATE, CODE_SIZE, 0700);
        assert(shmat(segment, NULL, 0) != MAP_FAILED && shmctl(segment, IPC_RMID, NULL) == 0);
        shmat(segment, NULL, SHM_EXEC);
    }
    WAY("attributes") change_attributes();
    WAY("read") read_inline();
    WAY("runtime") act_as_runtime();
    WAY("thread-pointer") read_with_own_thread_pointer();
    WAY("blocked") read_with_blocked_signal();
    WAY("close") miss_write();
    WAY("execute") INLINE(execve, words[2], words + 2, environ, 0);
    WAY("signals") use_signals();
    WAY("open") assert(write(INLINE(open, "input", O_WRONLY, 0, 0), "X", 1) == 1);
    WAY("create") INLINE(openat, AT_FDCWD, "new", O_WRONLY | O_CREAT, 0644);
    WAY("truncate") INLINE(truncate, "input", 0, 0, 0);
    WAY("rename") INLINE(rename, "input", "new", 0, 0);
    WAY("link") INLINE(linkat, AT_FDCWD, "input", AT_FDCWD, "new");
    WAY("unlink") INLINE(unlink, "input", 0, 0, 0);
    WAY("mkdir") INLINE(mkdir, "new", 0755, 0, 0);
    WAY("symlink") INLINE(symlink, "input", "new", 0, 0);
    WAY("chmod") INLINE(chmod, "input", 0600, 0, 0);
    WAY("utimensat") INLINE(utimensat, AT_FDCWD, "input", OLD_TIMES, 0);
    WAY("mknod") INLINE(mknod, "new", S_IFREG | 0644, 0, 0);
    WAY("fifo") mkfifo("new", 0644);
    WAY("xattr") assert(syscall(SYS_setxattr, "input", "user.key", "", 0, 0) == -1 && errno == ENOTSUP);
    WAY("io_uring") assert(syscall(425, 1, (char[120]){0}) == -1 && errno == ENOSYS);
    /* Maps `input`, runs the command argv[2], and ends the mapping as argv[3] says. */
    WAY("map") {
        map_file("donn\xe9" "es");
        char *mapping = map_file("input");
        assert(system(words[2]) == 0);
        if (strcmp(words[3], "munmap") == 0) munmap(mapping, 1), raise(SIGKILL);
        if (strcmp(words[3], "_exit") == 0) _exit(0);
        if (strcmp(words[3], "wait") == 0) assert(write(2, "\n", 1) == 1 && getchar() == EOF);
    }
    else abort();
    return 0;
}
