/* Attaches the agent's filter against old ranks to a socket before it listens. The agent itself can
 * attach it only with pidfd_getfd, which Linux 4.18 lacks and containers often forbid.
 * Kernels with the fix for CVE-2026-53236 deny TCP filters to users, and all limit their size; `accept`
 * then checks the peer.
 * It also lets a rank listen on a port that only the closed connections of a killed rank hold. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

/* These names are shared with src/fence/preloaded_filter.rs. */
#define DIRECTORY_VARIABLE "RESPARE_LISTENER_FILTER_DIRECTORY"
#define FILTER_NAME "listener-filter"
#define POLICY_NAME "listener-policy"
#define MARKER_PREFIX "filtered-listener-"

/* A listener without a kernel filter. The words are those of the policy file: whether the list allows
 * or denies, and then the folded addresses. */
typedef struct Listener {
    struct Listener *next;
    ino_t inode;
    size_t word_count;
    uint32_t words[];
} Listener;

static Listener *listeners;

static int is_tcp_socket(int descriptor) {
    int protocol;
    socklen_t length = sizeof protocol;
    return !getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &length) &&
           protocol == IPPROTO_TCP;
}

static int open_in_directory(const char *directory, const char *name) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", directory, name);
    return open(path, O_RDONLY | O_CLOEXEC);
}

/* Returns whether `accept` now checks the peers of the listener with `inode`. */
static int add_listener(ino_t inode, const char *directory) {
    int file = open_in_directory(directory, POLICY_NAME);
    if (file < 0) return 0;
    struct stat status;
    Listener *listener = fstat(file, &status) ? NULL : malloc(sizeof *listener + status.st_size);
    int is_read = listener && read(file, listener->words, status.st_size) == status.st_size;
    close(file);
    if (!is_read) return free(listener), 0;
    listener->inode = inode;
    listener->word_count = status.st_size / sizeof(uint32_t);
    listener->next = __atomic_load_n(&listeners, __ATOMIC_ACQUIRE);
    while (!__atomic_compare_exchange_n(&listeners, &listener->next, listener, 0, __ATOMIC_RELEASE,
                                        __ATOMIC_ACQUIRE)) {}
    return 1;
}

/* Creates a marker on success. The agent handles a listener that has none. */
static void attach_filter(int descriptor, const char *directory) {
    int file = open_in_directory(directory, FILTER_NAME);
    if (file < 0) return;
    size_t capacity = BPF_MAXINSNS * sizeof(struct sock_filter);
    struct sock_filter *instructions = malloc(capacity);
    ssize_t length = instructions ? read(file, instructions, capacity) : -1;
    close(file);
    struct sock_fprog program = {length / sizeof *instructions, instructions};
    struct stat status;
    if (length >= 0 && !fstat(descriptor, &status) &&
        (!setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) ||
         add_listener(status.st_ino, directory))) {
        char path[PATH_MAX];
        snprintf(path, sizeof path, "%s/" MARKER_PREFIX "%lu", directory, status.st_ino);
        mknod(path, S_IFREG | 0600, 0);
    }
    free(instructions);
}

/* With SO_REUSEADDR, two ranks can bind one port until either listens, and MPI does not try another
 * port if `listen` fails. So this abstract socket reserves a port from `bind` to `listen`. */
static int reservation = -1;

static void replace_reservation(int descriptor) {
    int previous = __atomic_exchange_n(&reservation, descriptor, __ATOMIC_ACQ_REL);
    if (previous >= 0) close(previous);
}

/* Linux admits the second attempt if the old listener had SO_REUSEADDR too, and nobody listens. */
int bind(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t length) {
    __typeof__(&bind) next_function = dlsym(RTLD_NEXT, "bind");
    if (!next_function(descriptor, address, length)) return 0;
    if (errno != EADDRINUSE || !is_tcp_socket(descriptor)) return -1;
    struct sockaddr_un name = {.sun_family = AF_UNIX};
    /* IPv4 and IPv6 have the port at the same offset. */
    sprintf(name.sun_path + 1, "respare-port-%u", ntohs(address.__sockaddr_in__->sin_port));
    int candidate = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (!next_function(candidate, &name, sizeof name)) {
        int old_value = 0;
        getsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &old_value, &(socklen_t){sizeof(int)});
        setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
        if (!next_function(descriptor, address, length)) return replace_reservation(candidate), 0;
        setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &old_value, sizeof(int));
    }
    close(candidate);
    errno = EADDRINUSE;
    return -1;
}

int listen(int descriptor, int backlog) {
    const char *directory = getenv(DIRECTORY_VARIABLE);
    int is_tcp = is_tcp_socket(descriptor);
    if (directory && is_tcp) attach_filter(descriptor, directory);
    if (((__typeof__(&listen))dlsym(RTLD_NEXT, "listen"))(descriptor, backlog)) return -1;
    if (is_tcp) {
        /* The connections inherit the option. */
        setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
        replace_reservation(-1);
    }
    return 0;
}

static int is_admitted(int descriptor, int connection) {
    const Listener *listener = __atomic_load_n(&listeners, __ATOMIC_ACQUIRE);
    struct stat status;
    if (!listener || fstat(descriptor, &status)) return 1;
    while (listener && listener->inode != status.st_ino) listener = listener->next;
    if (!listener) return 1;

    union { struct sockaddr any; struct sockaddr_in ipv4; struct sockaddr_in6 ipv6; } peer;
    socklen_t length = sizeof peer;
    if (getpeername(connection, &peer.any, &length)) return 0;
    const uint32_t *words = peer.ipv6.sin6_addr.s6_addr32;
    uint32_t address = peer.any.sa_family == AF_INET ? peer.ipv4.sin_addr.s_addr
                       : IN6_IS_ADDR_V4MAPPED(&peer.ipv6.sin6_addr)
                           ? words[3]
                           : words[0] ^ words[1] ^ words[2] ^ words[3];
    int is_allow_list = listener->words[0];
    for (size_t index = 1; index < listener->word_count; index++)
        if (listener->words[index] == ntohl(address)) return is_allow_list;
    return !is_allow_list;
}

int accept4(int descriptor, __SOCKADDR_ARG address, socklen_t *length, int flags) {
    __typeof__(&accept4) next_function = dlsym(RTLD_NEXT, "accept4");
    socklen_t capacity = length ? *length : 0;
    for (;;) {
        int connection = next_function(descriptor, address, length, flags);
        if (connection < 0 || is_admitted(descriptor, connection)) return connection;
        close(connection);
        if (length) *length = capacity;
    }
}

int accept(int descriptor, __SOCKADDR_ARG address, socklen_t *length) {
    return accept4(descriptor, address, length, 0);
}
