// The limit of an encoding or a rebuild: every host sends an equal part of SIZE_MIB to each other host over plain TCP.
// Usage: all_to_all SIZE_MIB START_UNIX_TIME OWN_INDEX HOST... It prints the bytes per second that this host has moved each way.
#include <err.h>
#include <errno.h>
#include <netdb.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#define PORT "7100"

static double get_unix_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static struct addrinfo *resolve_host(const char *host) {
    struct addrinfo *address, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM, .ai_flags = AI_PASSIVE};
    int error = getaddrinfo(host, PORT, &hints, &address);
    if (error) errx(1, "cannot resolve %s: %s", host, gai_strerror(error));
    return address;
}

static int connect_host(const char *host, double deadline) {
    struct addrinfo *address = resolve_host(host);
    int connection = socket(AF_INET, SOCK_STREAM, 0);
    while (connect(connection, address->ai_addr, address->ai_addrlen)) {
        if (get_unix_time() > deadline) err(1, "cannot connect to %s before START_UNIX_TIME", host);
        usleep(100000);
    }
    return connection;
}

int main(int argc, char **argv) {
    if (argc < 6) errx(2, "usage: all_to_all SIZE_MIB START_UNIX_TIME OWN_INDEX HOST HOST...");
    long total_bytes = atol(argv[1]) << 20;
    double start_time = atof(argv[2]);
    int own_index = atoi(argv[3]), peer_count = argc - 5, listener = socket(AF_INET, SOCK_STREAM, 0);
    struct addrinfo *own_address = resolve_host(NULL);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (bind(listener, own_address->ai_addr, own_address->ai_addrlen) || listen(listener, peer_count))
        err(1, "cannot listen on port " PORT);
    struct pollfd sockets[2 * peer_count];
    long remaining_bytes[2 * peer_count];
    for (int index = 0; index < peer_count; index++)
        sockets[index] = (struct pollfd){connect_host(argv[4 + (own_index + 1 + index) % (peer_count + 1)], start_time), POLLOUT, 0};
    for (int index = 0; index < peer_count; index++) sockets[peer_count + index] = (struct pollfd){accept(listener, 0, 0), POLLIN, 0};
    for (int index = 0; index < 2 * peer_count; index++) remaining_bytes[index] = total_bytes / peer_count;
    while (get_unix_time() < start_time) usleep(1000);
    static char buffer[1 << 18];
    start_time = get_unix_time();
    for (int open_count = 2 * peer_count; open_count;) {
        poll(sockets, 2 * peer_count, -1);
        for (int index = 0; index < 2 * peer_count; index++) {
            if (sockets[index].fd < 0 || !sockets[index].revents) continue;
            long length = remaining_bytes[index] < (long)sizeof buffer ? remaining_bytes[index] : (long)sizeof buffer;
            length = index < peer_count ? send(sockets[index].fd, buffer, length, MSG_DONTWAIT) : recv(sockets[index].fd, buffer, length, 0);
            if (length == 0 || (length < 0 && errno != EAGAIN)) err(1, "connection %d has failed", index);
            if (length > 0 && !(remaining_bytes[index] -= length)) sockets[index].fd = -1, open_count--;
        }
    }
    printf("%.0f\n", total_bytes / (get_unix_time() - start_time));
}
