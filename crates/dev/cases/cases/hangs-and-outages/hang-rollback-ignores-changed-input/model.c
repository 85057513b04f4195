/* model WAIT_PATH END_PATH: keeps the file "input" open. Once WAIT_PATH exists, the rank waits for a message from its second
   thread, which sends once END_PATH exists. */
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <unistd.h>

static void wait_for_file(const char *path) {
    while (access(path, F_OK)) usleep(200000);
}

static void *send_message(void *end_path) {
    wait_for_file(end_path);
    MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF);
    return NULL;
}

int main(int argc, char **argv) {
    int thread_level;
    pthread_t thread;
    if (open("input", O_RDONLY) < 0) return 9;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &thread_level);
    while (access(argv[1], F_OK)) MPI_Barrier(MPI_COMM_WORLD), usleep(20000);
    pthread_create(&thread, NULL, send_message, argv[2]);
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    pthread_join(thread, NULL);
    return MPI_Finalize();
}
