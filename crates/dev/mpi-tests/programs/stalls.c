/* The last rank does something that prevents cuts, while the others work until $THROTTLE_FILE is removed. */
#include "common.h"

#include <pthread.h>
#include <sys/wait.h>

/* The order of a sum depends on the grouping of ranks into nodes. */
#ifndef OPERATION
#define OPERATION MPI_MAX
#endif

/* More than the exchanges before which the ranks wait without a guard. */
enum { EARLIER_CALL_COUNT = 300 };

static int is_throttled(void) { return access(getenv("THROTTLE_FILE"), F_OK) == 0; }

static void reduce_values(MPI_Comm communicator) {
    double value = (digest >> 11) / 3.0 + rank / 7.0;
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, OPERATION, communicator);
    RECORD(value);
}

/* Returns at once on the last rank. */
static void work_without_last_rank(void) {
    MPI_Comm workers;
    for (int index = 0; index < EARLIER_CALL_COUNT; index++) reduce_values(MPI_COMM_WORLD);
    MPI_Comm_split(MPI_COMM_WORLD, rank < rank_count - 1 ? 0 : MPI_UNDEFINED, rank, &workers);
    if (workers == MPI_COMM_NULL) return (void)fputs("last rank is idle\n", stderr);
    for (int continues = 1; continues; usleep(5000)) {
        continues = is_throttled();
        MPI_Allreduce(MPI_IN_PLACE, &continues, 1, MPI_INT, MPI_MIN, workers);
    }
}

static void run_rank_in_allreduce(void) {
    work_without_last_rank();
    reduce_values(MPI_COMM_WORLD);
    /* A communicator with the same members is guarded from its first collective. */
    MPI_Comm duplicate;
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    for (int count = 0; count < 8; count++) {
        double values[8], results[8] = {0};
        for (int index = 0; index < 8; index++) values[index] = (digest >> 11) / (3.0 + index + rank);
        MPI_Reduce(values, results, count, MPI_DOUBLE, OPERATION, 0, duplicate);
        MPI_Bcast(results, count, MPI_DOUBLE, 0, duplicate);
        RECORD(results);
        MPI_Reduce_scatter_block(values, results, 2, MPI_DOUBLE, MPI_MAX, duplicate);
        RECORD(results);
    }
}

/* The last rank is one group, like an output server. */
static void run_rank_in_intercommunicator(void) {
    int is_last = rank == rank_count - 1;
    double value = rank, result;
    MPI_Comm group, intercommunicator;
    MPI_Comm_split(MPI_COMM_WORLD, is_last, rank, &group);
    MPI_Intercomm_create(group, 0, MPI_COMM_WORLD, is_last ? 0 : rank_count - 1, 0, &intercommunicator);
    for (int index = 0; index <= EARLIER_CALL_COUNT; index++) {
        if (index == EARLIER_CALL_COUNT) work_without_last_rank();
        MPI_Allreduce(&value, &result, 1, MPI_DOUBLE, MPI_MAX, intercommunicator);
        RECORD(result);
        value += result / 1000;
    }
}

static void run_rank_in_file_write(void) {
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, "result", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    work_without_last_rank();
    MPI_File_write_at_all(file, rank * sizeof digest, &digest, sizeof digest, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
}

static void gather_values(MPI_Comm communicator) {
    int value, results[rank_count];
    fill_values(&value, 1), fill_values(results, rank_count);
    MPI_Gather(&value, 1, MPI_INT, results, 1, MPI_INT, 0, communicator);
    RECORD(results);
}

static void run_sender_in_receive(void) {
    gather_values(MPI_COMM_WORLD);
    work_without_last_rank();
    gather_values(MPI_COMM_WORLD);
    MPI_Sendrecv_replace(&digest, 1, MPI_UINT64_T, right, 0, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* The root polls for a message that follows the collective, so the guard deadlocks. */
static void run_root_that_needs_early_sender(void) {
    gather_values(MPI_COMM_WORLD);
    work_without_last_rank();
    for (int flag = rank != 0; !flag;) MPI_Iprobe(left, 0, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
    gather_values(MPI_COMM_WORLD);
    MPI_Sendrecv_replace(&digest, 1, MPI_UINT64_T, right, 0, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void run_pending_duplication(void) {
    MPI_Comm duplicate;
    MPI_Request request;
    work_without_last_rank();
    MPI_Comm_idup(MPI_COMM_WORLD, &duplicate, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    reduce_values(duplicate);
}

static void run_pending_collectives(void) {
    MPI_Comm duplicates[2];
    MPI_Request requests[3];
    MPI_Status statuses[3];
    int values[3];
    for (int index = 0; index < 2; index++) MPI_Comm_dup(MPI_COMM_WORLD, &duplicates[index]);
    work_without_last_rank();
    fill_values(values, 3);
    MPI_Ibarrier(MPI_COMM_WORLD, &requests[0]);
    MPI_Ibcast(values, 1, MPI_INT, 0, duplicates[0], &requests[1]);
    MPI_Iallreduce(values + 1, values + 2, 1, MPI_INT, MPI_SUM, duplicates[1], &requests[2]);
    MPI_Waitall(3, requests, statuses);
    RECORD(values);
}

static void *return_argument(void *argument) { return argument; }

/* Cuts interrupt malloc, arithmetic and sleeps. glibc replaces a signal handler when it creates its first thread. */
static void run_computing_rank(void) {
    work_without_last_rank();
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, return_argument, NULL) == 0 && pthread_join(thread, NULL) == 0);
    do {
        double sum = 0;
        for (int index = 0; index < 100000; index++) {
            volatile double *value = malloc(8 + index % 4096);
            *value = index, sum += *value;
            free((void *)value);
        }
        CHECK(sum == 4999950000.0 && usleep(2000) == 0);
    } while (is_throttled());
    MPI_Barrier(MPI_COMM_WORLD);
}

static void *wait_for_release(void *argument) {
    while (is_throttled()) usleep(5000);
    return argument;
}

/* The main thread of the last rank does not run, as in a hang. */
static void run_blocked_rank(void) {
    work_without_last_rank();
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, wait_for_release, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

/* The child refuses every cut, and exists only between two MPI calls. */
static void run_child_process(void) {
    pid_t child = fork();
    wait_for_release(NULL);
    if (child == 0) _exit(0);
    CHECK(waitpid(child, NULL, 0) == child);
}

MAIN(VARIANT(rank_in_allreduce), VARIANT(rank_in_intercommunicator), VARIANT(rank_in_file_write), VARIANT(sender_in_receive),
     VARIANT(root_that_needs_early_sender), VARIANT(pending_duplication), VARIANT(pending_collectives),
     VARIANT(computing_rank, MPI_THREAD_FUNNELED), VARIANT(blocked_rank, MPI_THREAD_FUNNELED), VARIANT(child_process))
