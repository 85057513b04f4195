/* Makes the PMIx server accept only connections of its own user. It is preloaded, because libpmix
 * accepts on a loopback port of its own, and trusts the user id that a TCP client claims. */
#define _GNU_SOURCE
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <stdbool.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The owner of a socket that is closed, or that cannot be found. */
#define NO_OWNER ((uid_t)-1)

/* Looks up the socket from `source` to `target`. Fails on a kernel without the module tcp_diag. */
static bool query_owner(const struct sockaddr_in *source, const struct sockaddr_in *target, uid_t *owner) {
    struct {
        struct nlmsghdr header;
        struct inet_diag_req_v2 body;
    } request = {
        {.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
        {.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP, .idiag_states = ~0u,
         .id = {.idiag_sport = source->sin_port, .idiag_dport = target->sin_port,
                .idiag_src = {source->sin_addr.s_addr}, .idiag_dst = {target->sin_addr.s_addr},
                .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}},
    };
    struct {
        struct nlmsghdr header;
        struct inet_diag_msg body;
    } reply;
    int descriptor = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
    if (descriptor < 0) return false;
    bool is_found = send(descriptor, &request, sizeof request, 0) == sizeof request &&
                    recv(descriptor, &reply, sizeof reply, MSG_DONTWAIT) == sizeof reply &&
                    reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
    close(descriptor);
    if (is_found) *owner = reply.body.idiag_inode ? reply.body.idiag_uid : NO_OWNER;
    return is_found;
}

/* Like `query_owner` on every kernel, in a time that grows with the host's socket count. */
static uid_t search_owner(const struct sockaddr_in *source, const struct sockaddr_in *target) {
    FILE *table = fopen("/proc/self/net/tcp", "re");
    if (!table) return NO_OWNER;
    uid_t owner = NO_OWNER;
    char line[256];
    while (owner == NO_OWNER && fgets(line, sizeof line, table)) {
        unsigned source_address, source_port, target_address, target_port, user_id;
        unsigned long inode;
        if (sscanf(line, "%*s %x:%x %x:%x %*s %*s %*s %*s %u %*s %lu", &source_address, &source_port,
                   &target_address, &target_port, &user_id, &inode) == 6 &&
            source_address == source->sin_addr.s_addr && source_port == ntohs(source->sin_port) &&
            target_address == target->sin_addr.s_addr && target_port == ntohs(target->sin_port) && inode != 0)
            owner = user_id;
    }
    fclose(table);
    return owner;
}

static bool is_permitted(int connection) {
    struct sockaddr_in local, peer;
    socklen_t length = sizeof local;
    if (getsockname(connection, &local, &length) != 0) return false;
    /* The permissions of the session directory protect a Unix socket. */
    if (local.sin_family != AF_INET) return local.sin_family == AF_UNIX;
    if (getpeername(connection, &peer, &length) != 0) return false;
    uid_t owner;
    if (!query_owner(&peer, &local, &owner)) owner = search_owner(&peer, &local);
    return owner == geteuid();
}

int accept4(int listener, __SOCKADDR_ARG address, socklen_t *restrict length, int flags) {
    for (;;) {
        int connection = syscall(SYS_accept4, listener, address.__sockaddr__, length, flags);
        if (connection < 0 || is_permitted(connection)) return connection;
        close(connection);
    }
}

int accept(int listener, __SOCKADDR_ARG address, socklen_t *restrict length) {
    return accept4(listener, address, length, 0);
}
