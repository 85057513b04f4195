/* Ranks 0 and 1 exchange messages, and log their steps in argv[2], while rank 2 waits in its 301st MPI_Allreduce. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int result;
    if (is_variant("rewritten_input")) REQUIRE(fgetc(fopen(argv[3], "r")) != EOF);
    for (int step = 0; step < 300; step++) MPI_Allreduce(&rank, &result, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD), usleep(4000);
    for (int step = 0; rank < 2 && step < 600; step++) {
        MPI_Sendrecv(&step, 1, MPI_INT, !rank, 0, &result, 1, MPI_INT, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        usleep(10000);
        if (rank != 0) continue;
        FILE *log = fopen(argv[2], "a");
        fprintf(log, "%d\n", step);
        fclose(log);
        if (step == 10) fputs("rank 2 waits\n", stderr);
    }
    if (getenv("CONTROL")) MPI_Barrier(MPI_COMM_WORLD);
    MPI_Allreduce(&rank, &result, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    /* The standard forbids relying on a sender that does not wait. */
    while (is_variant("early_sender") && rank == 0 && access("sent", F_OK)) usleep(10000);
    MPI_Reduce(&rank, &result, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 2) fclose(fopen("sent", "w"));
    return MPI_Finalize();
}
