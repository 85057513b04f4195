#include <arpa/inet.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "unmodified.h"

/* Sends one datagram to its own socket, runs `program`, and then prints whether the datagram is still queued. */
static int run_wrapper(const char *program) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t address_length = sizeof address;
    int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), status;
    REQUIRE(bind(descriptor, (struct sockaddr *)&address, address_length) == 0);
    REQUIRE(getsockname(descriptor, (struct sockaddr *)&address, &address_length) == 0);
    REQUIRE(sendto(descriptor, "x", 1, 0, (struct sockaddr *)&address, address_length) == 1);
    struct pollfd request = {.fd = descriptor, .events = POLLIN};
    REQUIRE(poll(&request, 1, -1) == 1);
    pid_t child = fork();
    REQUIRE(child >= 0);
    if (child == 0) REQUIRE(execl(program, program, (char *)NULL) == 0);
    REQUIRE(waitpid(child, &status, 0) == child && status == 0);
    printf("datagram_count=%d\n", poll(&request, 1, 0));
    return 0;
}

int main(int argc, char **argv) {
    if (argc > 1) return run_wrapper(argv[0]);
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 80; step++) advance_model();
    return MPI_Finalize();
}
