/* Connects from 127.0.0.2 and then from 127.0.0.3, and prints the first peer that is accepted. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int setsockopt(int descriptor, int level, int name, const void *value, socklen_t length) {
    if (!getenv("DENIES_FILTERS")) return syscall(SYS_setsockopt, descriptor, level, name, value, length);
    errno = EPERM;
    return -1;
}

int main(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    alarm(30);
    if (bind(listener, &address, length) || listen(listener, 2)) return 1;
    getsockname(listener, &address, &length);
    for (int host = 2; host <= 3; host++) {
        struct sockaddr_in source = {AF_INET, 0, {htonl(0x7f000000 + host)}};
        int client = socket(AF_INET, SOCK_STREAM, 0);
        if (bind(client, &source, length) || connect(client, &address, length)) return 1;
    }
    if (accept(listener, &address, &length) < 0) return 1;
    puts(inet_ntoa(address.sin_addr));
}
