/* Runs until the file argv[1] exists. It has no signal handler, and a thread that waits in epoll_wait. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <unistd.h>

static void *wait_for_events(void *argument) {
    struct epoll_event event;
    int descriptor = epoll_create1(0);
    while (epoll_wait(descriptor, &event, 1, 100) >= 0) {}
    perror("epoll_wait");
    _exit(9);
}

int main(int argc, char **argv) {
    int level, must_stop = 0;
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    pthread_create(&thread, NULL, wait_for_events, NULL);
    while (!must_stop) {
        usleep(20000);
        must_stop = access(argv[1], F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &must_stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
