/* Attaches the agent's filter against old ranks to a socket before it listens. The agent itself can
 * attach it only with pidfd_getfd, which Linux 4.18 lacks and containers often forbid. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

/* These names are shared with src/fence/preloaded_filter.rs. */
#define DIRECTORY_VARIABLE "RESPARE_LISTENER_FILTER_DIRECTORY"
#define FILTER_NAME "listener-filter"
#define MARKER_PREFIX "filtered-listener-"

static int is_tcp_socket(int descriptor) {
    int protocol;
    socklen_t length = sizeof protocol;
    return !getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &length) &&
           protocol == IPPROTO_TCP;
}

/* Creates a marker on success. The agent handles a listener that has none. */
static void attach_filter(int descriptor, const char *directory) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/" FILTER_NAME, directory);
    int file = open(path, O_RDONLY | O_CLOEXEC);
    if (file < 0) return;
    size_t capacity = BPF_MAXINSNS * sizeof(struct sock_filter);
    struct sock_filter *instructions = malloc(capacity);
    ssize_t length = instructions ? read(file, instructions, capacity) : -1;
    close(file);
    struct sock_fprog program = {length / sizeof *instructions, instructions};
    struct stat status;
    if (length > 0 &&
        !setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) &&
        !fstat(descriptor, &status)) {
        snprintf(path, sizeof path, "%s/" MARKER_PREFIX "%lu", directory, status.st_ino);
        mknod(path, S_IFREG | 0600, 0);
    }
    free(instructions);
}

int listen(int descriptor, int backlog) {
    const char *directory = getenv(DIRECTORY_VARIABLE);
    if (directory && is_tcp_socket(descriptor)) attach_filter(descriptor, directory);
    return ((__typeof__(&listen))dlsym(RTLD_NEXT, "listen"))(descriptor, backlog);
}
