/* Changes files through glibc's `syscall`. Without arguments it changes the working directory's
 * files. With a path and a shell command, it spawns the command with that file as descriptor 1. */
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <spawn.h>
#include <stdint.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static void write_line(long descriptor) {
    assert(descriptor >= 0 && write(descriptor, "line\n", 5) == 5 && close(descriptor) == 0);
}

static int spawn_with_stdout(const char *path, char *command) {
    char *words[] = {"sh", "-c", command, NULL};
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 1, path, O_RDWR, 0);
    assert(posix_spawn(NULL, "/bin/sh", &actions, NULL, words, environ) == 0);
    int status;
    return wait(&status) < 0 || status != 0;
}

int main(int argument_count, char **arguments) {
    if (argument_count == 3) return spawn_with_stdout(arguments[1], arguments[2]);
    const int flags = O_WRONLY | O_CREAT | O_APPEND;
    struct stat status;
    write_line(syscall(SYS_openat, AT_FDCWD, "input", flags, 0644));
    assert(syscall(SYS_truncate, "input", 8L) == 0);
    assert(syscall(SYS_newfstatat, AT_FDCWD, "input", &status, 0) == 0 && status.st_size == 8);
    assert(syscall(SYS_mkdirat, AT_FDCWD, "tree", 0755) == 0);
    uint64_t options[] = {flags, 0644, 0};
    long descriptor = syscall(SYS_openat2, AT_FDCWD, "tree/first", options, sizeof options);
    write_line(descriptor < 0 && errno == ENOSYS ? open("tree/first", flags, 0644) : descriptor);
    assert(syscall(SYS_linkat, AT_FDCWD, "tree/first", AT_FDCWD, "second", 0) == 0);
    assert(syscall(SYS_renameat, AT_FDCWD, "second", AT_FDCWD, "third", 0) == 0);
    assert(syscall(SYS_renameat2, AT_FDCWD, "third", AT_FDCWD, "tree/fourth", 0) == 0);
    assert(syscall(SYS_unlinkat, AT_FDCWD, "tree/first", 0) == 0);
    assert(syscall(SYS_symlinkat, "fourth", AT_FDCWD, "tree/link") == 0);
#ifdef SYS_open
    assert(syscall(SYS_mkdir, "kept", 0755) == 0 && syscall(SYS_mkdir, "removed", 0755) == 0);
    assert(syscall(SYS_rmdir, "removed") == 0);
    write_line(syscall(SYS_creat, "created", 0644));
    write_line(syscall(SYS_open, "created", flags, 0644));
    assert(syscall(SYS_link, "created", "linked") == 0 && syscall(SYS_unlink, "created") == 0);
    assert(syscall(SYS_rename, "linked", "kept/renamed") == 0);
    assert(syscall(SYS_access, "kept/renamed", R_OK) == 0);
#endif
    return 0;
}
