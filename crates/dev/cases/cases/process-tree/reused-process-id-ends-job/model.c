/* model helpers|writer CONTROL_DIRECTORY. With "helpers", rank 1 runs 200 commands that exit at once, and writes no staged
 * file. Rank 0 holds "log" open. It starts one thread once "start-thread" exists. The ranks end once "stop" exists. */
#include "unmodified.h"

#include <pthread.h>

static void *wait_for_exit(void *argument) {
    for (;;) pause();
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_FUNNELED);
    char command[4200], thread_path[4096], stop_path[4096];
    sprintf(command, "echo $$ >> %s/helper-ids", argv[2]);
    sprintf(thread_path, "%s/start-thread", argv[2]);
    sprintf(stop_path, "%s/stop", argv[2]);
    FILE *log = rank == 0 ? fopen("log", "w") : NULL;
    for (int index = 0; rank == 1 && is_variant("helpers") && index < 200; index++) REQUIRE(!system(command));
    for (int step = 0, has_thread = 0, must_stop = 0; !must_stop; step++) {
        advance_model();
        pthread_t thread;
        if (rank == 0) {
            fprintf(log, "%d\n", step);
            if (!has_thread && (has_thread = access(thread_path, F_OK) == 0)) REQUIRE(!pthread_create(&thread, NULL, wait_for_exit, NULL));
            must_stop = access(stop_path, F_OK) == 0;
        }
        MPI_Bcast(&must_stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return finalize_model();
}
