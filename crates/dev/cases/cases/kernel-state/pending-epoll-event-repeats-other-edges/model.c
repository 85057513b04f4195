/* Writes once to each of two pipes, and counts their edge-triggered epoll events. It consumes the first pipe's event
 * before the steps, and in variant "pending" the second pipe's event after them. */
#include "unmodified.h"
#include <sys/epoll.h>

static int epoll_descriptor, event_counts[2];

static void add_readable_pipe(int index) {
    int descriptors[2];
    struct epoll_event event = {.events = EPOLLIN | EPOLLET, .data.u32 = index};
    REQUIRE(pipe2(descriptors, O_NONBLOCK) == 0 && epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptors[0], &event) == 0);
    REQUIRE(write(descriptors[1], "x", 1) == 1);
}

static void count_events(void) {
    struct epoll_event event;
    while (epoll_wait(epoll_descriptor, &event, 1, 0) == 1) event_counts[event.data.u32]++;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    epoll_descriptor = epoll_create1(0);
    add_readable_pipe(0);
    count_events();
    add_readable_pipe(1);
    if (!is_variant("pending")) count_events();
    for (int step = 0; step < 400; step++) advance_model();
    count_events();
    if (rank == 0) printf("first_event_count=%d second_event_count=%d\n", event_counts[0], event_counts[1]);
    return MPI_Finalize();
}
