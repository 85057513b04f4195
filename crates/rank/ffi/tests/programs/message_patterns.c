/* Passes messages around a ring through every kind of point-to-point call. argv[1] names one that
 * crosses the checkpoint calls; with "none" every message arrives in the step that sends it. */
#include <mpi.h>

#include "check.h"

#define WORLD MPI_COMM_WORLD
enum { STEP_COUNT = 100, CROSSING_TAG = 1, UNUSED_TAG = 2 };
static int rank, next, previous, input, output;

static void post_pair(MPI_Request *requests) {
    MPI_Isend(&output, 1, MPI_INT, next, 0, WORLD, &requests[0]);
    MPI_Irecv(&input, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, &requests[1]);
}

static void exchange_messages(int pattern, MPI_Request *persistent) {
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Message message;
    int flag = 0, index, indexes[2], count = 0;
    if (pattern < 8) post_pair(requests);
    else if (pattern >= 12) MPI_Issend(&output, 1, MPI_INT, next, 0, WORLD, &requests[0]);
    switch (pattern) {
    case 0: MPI_Waitall(2, requests, MPI_STATUSES_IGNORE); break;
    case 1: while (!flag) MPI_Testall(2, requests, &flag, statuses); break;
    case 2: do MPI_Waitany(2, requests, &index, MPI_STATUS_IGNORE); while (index != MPI_UNDEFINED); break;
    case 3: do MPI_Testany(2, requests, &index, &flag, statuses); while (!flag || index != MPI_UNDEFINED); break;
    case 4: while (count != MPI_UNDEFINED) MPI_Waitsome(2, requests, &count, indexes, statuses); break;
    case 5: while (count != MPI_UNDEFINED) MPI_Testsome(2, requests, &count, indexes, MPI_STATUSES_IGNORE); break;
    case 6: MPI_Wait(&requests[1], MPI_STATUS_IGNORE); break;
    case 7: while (!flag) MPI_Test(&requests[1], &flag, statuses); break;
    case 8: MPI_Sendrecv(&output, 1, MPI_INT, next, 0, &input, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE); return;
    case 9: input = output, MPI_Sendrecv_replace(&input, 1, MPI_INT, next, 0, previous, 0, WORLD, statuses); return;
    case 10: MPI_Startall(2, persistent), MPI_Waitall(2, persistent, statuses); return;
    case 11:
        MPI_Start(&persistent[0]), MPI_Start(&persistent[1]);
        for (count = 0; count < 4; count++) MPI_Wait(&persistent[count % 2], MPI_STATUS_IGNORE);
        return;
    case 12: MPI_Recv(&input, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE); break;
    case 13:
        MPI_Mprobe(MPI_ANY_SOURCE, 0, WORLD, &message, MPI_STATUS_IGNORE);
        MPI_Mrecv(&input, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
        break;
    case 14:
        while (!flag) MPI_Improbe(previous, 0, WORLD, &flag, &message, statuses);
        MPI_Imrecv(&input, 1, MPI_INT, &message, &requests[1]);
        MPI_Wait(&requests[1], statuses);
    }
    MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
}

static void use_empty_transfers(void) {
    MPI_Request request;
    MPI_Send(&output, 1, MPI_INT, MPI_PROC_NULL, 0, WORLD);
    MPI_Recv(&output, 1, MPI_INT, MPI_PROC_NULL, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Irecv(&output, 1, MPI_INT, previous, UNUSED_TAG, WORLD, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    int rank_count, crossing_value = 0;
    uint64_t step = 0;
    MPI_Request persistent[2], posted;
    MPI_Message matched;
    MPI_Comm other;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &rank_count);
    MPI_Comm_dup(WORLD, &other);
    next = (rank + 1) % rank_count, previous = (rank + rank_count - 1) % rank_count;
    MPI_Recv_init(&input, 1, MPI_INT, previous, 0, WORLD, &persistent[0]);
    CHECK(respare_init() == 0 && respare_restore(&step) >= 0);
    MPI_Send_init(&output, 1, MPI_INT, next, 0, WORLD, &persistent[1]);
    int is_posted = !strcmp(argv[1], "posted"), is_matched = !strcmp(argv[1], "matched");
    int has_crossing = strcmp(argv[1], "none");
    for (; step < STEP_COUNT; step++) {
        if (has_crossing && step > 0) MPI_Send(&rank, 1, MPI_INT, next, CROSSING_TAG, other);
        if (is_posted && step > 0) MPI_Irecv(&crossing_value, 1, MPI_INT, previous, CROSSING_TAG, other, &posted);
        if (is_matched && step > 0) MPI_Mprobe(previous, CROSSING_TAG, other, &matched, MPI_STATUS_IGNORE);
        CHECK(respare_checkpoint(step) == 0);
        if (is_posted && step > 0) MPI_Wait(&posted, MPI_STATUS_IGNORE);
        else if (is_matched && step > 0) MPI_Mrecv(&crossing_value, 1, MPI_INT, &matched, MPI_STATUS_IGNORE);
        else if (has_crossing && step > 0) MPI_Recv(&crossing_value, 1, MPI_INT, previous, CROSSING_TAG, other, MPI_STATUS_IGNORE);
        for (int pattern = 0; pattern < 15; pattern++) {
            output = 100 * pattern + rank;
            exchange_messages(pattern, persistent);
            CHECK(input == 100 * pattern + previous);
        }
        use_empty_transfers();
    }
    MPI_Finalize();
    return respare_finalize();
}
