#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#include "unmodified.h"

static char bytes[100000];

/* Returns a socket with a queue of datagrams of `lengths`, which ends with -1. Another socket sends them if `has_peer`. */
static int create_queue(int family, in_addr_t host, int has_peer, const int *lengths) {
    struct sockaddr_storage address = {.ss_family = family};
    socklen_t address_length = family == AF_UNIX ? sizeof(sa_family_t) : sizeof address;
    if (family == AF_INET) ((struct sockaddr_in *)&address)->sin_addr.s_addr = htonl(host);
    int receiver = socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0), sender = has_peer ? socket(family, SOCK_DGRAM, 0) : receiver;
    REQUIRE(bind(receiver, (struct sockaddr *)&address, address_length) == 0);
    address_length = sizeof address;
    REQUIRE(getsockname(receiver, (struct sockaddr *)&address, &address_length) == 0);
    for (; *lengths >= 0; lengths++) {
        memset(bytes, *lengths % 251, *lengths);
        REQUIRE(sendto(sender, bytes, *lengths, 0, (struct sockaddr *)&address, address_length) == *lengths);
    }
    if (has_peer && family == AF_INET && host == INADDR_LOOPBACK) {
        REQUIRE(getsockname(sender, (struct sockaddr *)&address, &address_length) == 0);
        ((struct sockaddr_in *)&address)->sin_addr.s_addr = htonl(host);
        REQUIRE(connect(receiver, (struct sockaddr *)&address, address_length) == 0);
    }
    if (has_peer) close(sender);
    return receiver;
}

static void print_queue(int receiver) {
    for (int length; (length = recv(receiver, bytes, sizeof bytes, MSG_DONTWAIT)) >= 0;) {
        for (int index = 0; index < length; index++) REQUIRE((unsigned char)bytes[index] == length % 251);
        printf("%d ", length);
    }
    printf(";");
}

static int run_wrapper(const char *program) {
    int status, receivers[] = {
        create_queue(AF_INET, INADDR_ANY, 0, (int[]){0, 3, 60000, 1, -1}),
        create_queue(AF_INET, INADDR_LOOPBACK, 1, (int[]){5, 6, -1}),
        create_queue(AF_INET6, 0, 1, (int[]){7, -1}),
        create_queue(AF_UNIX, 0, 1, (int[]){8, 100000, 9, -1}),
    };
    pid_t child = fork();
    REQUIRE(child >= 0);
    if (child == 0) REQUIRE(execl(program, program, (char *)NULL) == 0);
    REQUIRE(waitpid(child, &status, 0) == child && status == 0);
    for (int index = 0; index < 4; index++) print_queue(receivers[index]);
    return 0;
}

int main(int argc, char **argv) {
    if (argc > 1) return run_wrapper(argv[0]);
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 80; step++) advance_model();
    return MPI_Finalize();
}
