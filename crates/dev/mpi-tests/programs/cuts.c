/* States in which a cut is hard to find, or easy to get wrong. */
#include "common.h"

#include <pthread.h>
#include <signal.h>

#ifndef EARLIER_CALL_COUNT
#define EARLIER_CALL_COUNT 300
#endif

/* The sparse exchange of PETSc and hypre. It loses a message if a cut completes a synchronous send
 * that its receiver has not matched. */
static void run_sparse_exchange(void) {
    enum { MESSAGE_COUNT = 6 };
    FOR_EACH_STEP {
        int values[MESSAGE_COUNT], received_count = 0, is_done = 0, sum = 0, tag = step % 2;
        MPI_Request sends[MESSAGE_COUNT], barrier = MPI_REQUEST_NULL;
        MPI_Status statuses[MESSAGE_COUNT];
        fill_values(values, MESSAGE_COUNT);
        for (int index = 0; index < MESSAGE_COUNT; index++)
            MPI_Issend(&values[index], 1, MPI_INT, right, tag, MPI_COMM_WORLD, &sends[index]);
        /* Cuts fall here, while no message is matched. */
        for (int count = 0, flag; count < 8; count++) {
            if (count % 4 == 0) delay_rank();
            MPI_Iprobe(left, 99, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
        }
        while (!is_done) {
            int flag, value;
            MPI_Iprobe(MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
            if (flag) {
                MPI_Recv(&value, 1, MPI_INT, left, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
                sum += value * ++received_count;
                if (rank == 0) usleep(300);
            }
            if (barrier != MPI_REQUEST_NULL) {
                MPI_Test(&barrier, &is_done, MPI_STATUS_IGNORE);
            } else {
                MPI_Testall(MESSAGE_COUNT, sends, &flag, statuses);
                if (flag) MPI_Ibarrier(MPI_COMM_WORLD, &barrier);
            }
        }
        CHECK(received_count == MESSAGE_COUNT);
        RECORD(sum);
    }
}

/* All ranks but the last one compute. */
static void compute_without_last_rank(void) {
    MPI_Comm workers;
    MPI_Comm_split(MPI_COMM_WORLD, rank < rank_count - 1 ? 0 : MPI_UNDEFINED, rank, &workers);
    if (workers == MPI_COMM_NULL) return;
    FOR_EACH_STEP {
        double value = (digest >> 11) / 3.0, sum;
        delay_rank();
        MPI_Allreduce(&value, &sum, 1, MPI_DOUBLE, MPI_SUM, workers);
        RECORD(sum);
    }
    MPI_Comm_free(&workers);
}

/* The last rank waits in MPI_Finalize, and has freed a communicator that the others still hold. */
static void run_finalizing_rank(void) {
    MPI_Comm duplicate;
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    compute_without_last_rank();
    MPI_Comm_free(&duplicate);
}

/* The last rank frees a communicator that the others still hold, and then many of its own. */
static void run_rank_past_many_frees(void) {
    MPI_Comm duplicate, temporary;
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    compute_without_last_rank();
    MPI_Comm_free(&duplicate);
    for (int index = 0; index < 300; index++) MPI_Comm_dup(MPI_COMM_SELF, &temporary), MPI_Comm_free(&temporary);
}

static void run_rank_in_barrier(void) {
    compute_without_last_rank();
    MPI_Barrier(MPI_COMM_WORLD);
}

/* The last rank waits in one rooted collective for the whole run, after many others. */
static void wait_in_collective(void (*call)(int *values, int count), int count) {
    static int values[LARGE_COUNT];
    for (int index = 0; index < EARLIER_CALL_COUNT; index++) call(values, 1);
    compute_without_last_rank();
    fill_values(values, count);
    call(values, count);
    RECORD(values);
}

static void broadcast_from_first(int *values, int count) {
    MPI_Bcast(values, count, MPI_INT, 0, MPI_COMM_WORLD);
}

static void broadcast_from_last(int *values, int count) {
    MPI_Bcast(values, count, MPI_INT, rank_count - 1, MPI_COMM_WORLD);
}

static void reduce_to_last(int *values, int count) {
    int root = rank_count - 1;
    MPI_Reduce(rank == root ? MPI_IN_PLACE : values, values, count, MPI_INT, MPI_SUM, root, MPI_COMM_WORLD);
}

static void run_rank_in_broadcast(void) { wait_in_collective(broadcast_from_first, 1); }
static void run_root_in_long_broadcast(void) { wait_in_collective(broadcast_from_last, LARGE_COUNT); }
static void run_root_in_reduction(void) { wait_in_collective(reduce_to_last, 1); }

/* The last rank only sends in these collectives, so it passes them at once. It then overwrites its buffers. */
static void send_from_last_rank(MPI_Comm communicator) {
    int last = rank_count - 1, values[rank_count], results[rank_count], counts[rank_count], offsets[rank_count];
    for (int index = 0; index < rank_count; index++) results[index] = 0, counts[index] = 1, offsets[index] = index;
    for (int index = 0; index < 2; index++) {
        double value = (digest >> 11) / 3.0 + rank / 7.0, sum = 0;
        MPI_Reduce(&value, &sum, 1, MPI_DOUBLE, MPI_SUM, 0, communicator);
        RECORD(sum);
    }
    fill_values(values, rank_count);
    MPI_Gather(values, 1, MPI_INT, results, 1, MPI_INT, 0, communicator);
    RECORD(results);
    fill_values(values, rank_count);
    MPI_Gatherv(values, 1, MPI_INT, results, counts, offsets, MPI_INT, 0, communicator);
    RECORD(results);
    fill_values(values, rank_count);
    MPI_Scatter(values, 1, MPI_INT, results, 1, MPI_INT, last, communicator);
    RECORD(results);
    fill_values(values, rank_count);
    MPI_Bcast(values, 0, MPI_INT, last, communicator);
    MPI_Bcast(values, rank_count, MPI_INT, last, communicator);
    RECORD(values);
}

static void run_finalizing_sender(void) {
    MPI_Comm duplicate;
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    compute_without_last_rank();
    send_from_last_rank(duplicate);
    MPI_Comm_free(&duplicate);
}

static void reduce_to_first(int *values, int count) {
    MPI_Reduce(rank == 0 ? MPI_IN_PLACE : values, values, count, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
}

static void run_finalizing_leaf(void) { wait_in_collective(reduce_to_first, 1); }

static void run_sender_in_barrier(void) {
    compute_without_last_rank();
    send_from_last_rank(MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
}

/* The idle rank is the first of `reversed`, so it only sends, also in Open MPI's scans. It then overwrites its buffers. */
static void scatter_from_idle_rank(int includes_scans) {
    MPI_Comm reversed;
    MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &reversed);
    compute_without_last_rank();
    int values[4 * rank_count], results[3] = {0}, counts[rank_count], offsets[rank_count];
    for (int index = 0; index < rank_count; index++) counts[index] = (index + 2) % 4, offsets[index] = 4 * (rank_count - 1 - index);
    fill_values(values, 4 * rank_count);
    MPI_Scatterv(values, counts, offsets, MPI_INT, results, counts[rank_count - 1 - rank], MPI_INT, 0, reversed);
    RECORD(results);
    for (int index = 0; index < rank_count; index++) counts[index] = offsets[index] = 0;
    fill_values(values, 4 * rank_count);
    if (includes_scans) MPI_Scan(values, results, 3, MPI_INT, MPI_BXOR, reversed);
    RECORD(results);
    fill_values(values, 3);
    if (includes_scans) MPI_Exscan(values, results, 3, MPI_INT, MPI_BXOR, reversed);
    if (rank == rank_count - 1) fill_values(results, 3);
    fill_values(values, 3);
    MPI_Barrier(reversed);
    RECORD(results);
    RECORD(counts);
    RECORD(offsets);
}

static void run_idle_rank_past_scatterv(void) { scatter_from_idle_rank(0); }
static void run_idle_rank_past_scans(void) { scatter_from_idle_rank(1); }

/* An element is the second and the fourth of five integers. */
static void add_strided_values(void *input, void *output, int *count, MPI_Datatype *datatype) {
    (void)datatype;
    for (int index = 0; index < 5 * *count; index++)
        if (index % 5 % 2) ((unsigned *)output)[index] += ((unsigned *)input)[index];
}

/* The idle rank frees the datatype and the operation, and overwrites its buffers, before the others begin. */
static void run_idle_rank_past_user_objects(void) {
    MPI_Datatype indexed, datatype;
    MPI_Op operation;
    int values[10 * rank_count], results[10 * rank_count];
    compute_without_last_rank();
    MPI_Type_create_indexed_block(2, 1, (int[]){1, 3}, MPI_INT, &indexed);
    MPI_Type_create_resized(indexed, 0, 5 * sizeof(int), &datatype);
    MPI_Type_commit(&datatype);
    MPI_Op_create(add_strided_values, 1, &operation);
    fill_values(values, 10 * rank_count), fill_values(results, 10 * rank_count);
    MPI_Gather(values, 2, datatype, results, 2, datatype, 0, MPI_COMM_WORLD);
    RECORD(results);
    fill_values(values, 10 * rank_count);
    MPI_Scatter(values, 2, datatype, results, 2, datatype, rank_count - 1, MPI_COMM_WORLD);
    RECORD(results);
    fill_values(values, 10);
    MPI_Reduce(values, results, 2, datatype, operation, 0, MPI_COMM_WORLD);
    RECORD(results);
    fill_values(values, 10);
    MPI_Type_free(&indexed), MPI_Type_free(&datatype), MPI_Op_free(&operation);
    MPI_Barrier(MPI_COMM_WORLD);
    RECORD(values);
}

static void run_rank_in_constructor(void) {
    MPI_Comm duplicate;
    compute_without_last_rank();
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
}

static void run_rank_in_group_constructor(void) {
    MPI_Group world_group, group;
    MPI_Comm communicator;
    MPI_Comm_group(MPI_COMM_WORLD, &world_group);
    MPI_Group_incl(world_group, 3, (int[]){1, rank_count - 1, 0}, &group);
    compute_without_last_rank();
    MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, &communicator);
    if (communicator != MPI_COMM_NULL) MPI_Bcast(&digest, 1, MPI_UINT64_T, 1, communicator);
}

/* The standard forbids relying on a root that does not wait, but every library allows it. */
static void run_send_after_broadcast(void) {
    FOR_EACH_STEP {
        int values[2];
        fill_values(values, 2);
        delay_rank();
        if (rank == 1) MPI_Recv(values, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Bcast(values + 1, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (rank == 0) MPI_Send(values, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
        RECORD(values);
    }
}

/* Cuts are requested between MPI_Comm_idup and the next collective on its parent. */
static void run_overlapping_duplications(void) {
    FOR_EACH_STEP {
        MPI_Comm duplicates[2];
        MPI_Request requests[3];
        MPI_Status statuses[3];
        int values[2];
        fill_values(values, 2);
        MPI_Comm_idup(MPI_COMM_WORLD, &duplicates[0], &requests[0]);
        delay_rank();
        MPI_Iallreduce(MPI_IN_PLACE, values, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &requests[1]);
        MPI_Waitall(2, requests, statuses);
        MPI_Comm_idup(MPI_COMM_WORLD, &duplicates[1], &requests[2]);
        MPI_Sendrecv_replace(values, 1, MPI_INT, right, 0, left, 0, duplicates[0], MPI_STATUS_IGNORE);
        MPI_Bcast(values + 1, 1, MPI_INT, step % rank_count, MPI_COMM_WORLD);
        MPI_Wait(&requests[2], MPI_STATUS_IGNORE);
        MPI_Comm_free(&duplicates[0]), MPI_Comm_free(&duplicates[1]);
        RECORD(values);
    }
}

/* The root is many broadcasts ahead of the others, on communicators that come and go. */
static void run_leading_root(void) {
    FOR_EACH_STEP {
        MPI_Comm duplicate;
        MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
        if (rank != 1) delay_rank();
        for (int count = 0; count < 20; count++) {
            int value = digest >> 40;
            MPI_Bcast(&value, 1, MPI_INT, 1, duplicate);
            RECORD(value);
        }
        MPI_Comm_free(&duplicate);
    }
}

/* Only live datatypes are kept, and the clock never runs backwards. */
static void run_short_lived_datatypes(void) {
    double previous_time = MPI_Wtime();
    MPI_Datatype first_handle = MPI_DATATYPE_NULL;
    FOR_EACH_STEP {
        for (int count = 0; count < 1700; count++) {
            MPI_Datatype vector;
            int size;
            MPI_Type_vector(1 + count % 7, 2, 3, MPI_INT, &vector);
            MPI_Type_commit(&vector);
            MPI_Type_size(vector, &size);
            RECORD(size);
            if (first_handle == MPI_DATATYPE_NULL) first_handle = vector;
            /* The wrappers reuse the entry of a freed datatype. */
            CHECK(!*getenv("THROTTLE_FILE") || vector == first_handle);
            MPI_Type_free(&vector);
        }
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        double time = MPI_Wtime();
        CHECK(time >= previous_time);
        previous_time = time;
    }
}

/* Broadcasts of every size class, with gaps in the receivers' datatype. */
static void run_strided_broadcasts(void) {
    static int values[2 * LARGE_COUNT];
    FOR_EACH_STEP {
        int count = (int[]){1, 7, 2048, 2049, LARGE_COUNT}[step % 5], root = step % rank_count;
        MPI_Datatype vector;
        MPI_Type_vector(count, 1, 2, MPI_INT, &vector);
        MPI_Type_commit(&vector);
        fill_values(values, 2 * count);
        if (rank == root) delay_rank(), MPI_Bcast(values, count, MPI_INT, root, MPI_COMM_WORLD);
        else MPI_Bcast(values, 1, vector, root, MPI_COMM_WORLD);
        record_bytes(values, 2 * count * sizeof *values);
        MPI_Type_free(&vector);
    }
}

/* Cuts fall while receives from any source take long messages from another node. */
static void run_long_wildcard_receives(void) {
    enum { MESSAGE_COUNT = 4, COUNT = 1 << 20 };
    static int values[MESSAGE_COUNT][COUNT];
    FOR_EACH_STEP {
        MPI_Request requests[MESSAGE_COUNT];
        MPI_Status statuses[MESSAGE_COUNT];
        if (rank == 1) delay_rank();
        for (int index = 0; index < MESSAGE_COUNT; index++) {
            int *message = values[index];
            requests[index] = MPI_REQUEST_NULL;
            if (rank == 1) {
                message[0] = message[COUNT - 1] = step + index;
                MPI_Isend(message, COUNT, MPI_INT, 3, 0, MPI_COMM_WORLD, &requests[index]);
            }
            if (rank == 3) MPI_Irecv(message, COUNT, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &requests[index]);
        }
        MPI_Waitall(MESSAGE_COUNT, requests, statuses);
        for (int index = 0; index < MESSAGE_COUNT; index++) RECORD(values[index][0]), RECORD(values[index][COUNT - 1]);
    }
}

static void *print_lines(void *unused) {
    for (int index = 0; index < 400; index++) {
        printf("rank %d line %03d\n", rank, index), fflush(stdout);
        if (index % 10 == 0) usleep(1000);
    }
    return unused;
}

/* One thread prints while the main thread calls collectives. */
static void run_printing_thread(void) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, print_lines, NULL) == 0);
    for (step = 0; step < STEP_COUNT; step++) delay_rank(), MPI_Barrier(MPI_COMM_WORLD);
    pthread_join(thread, NULL);
}

static void report_fault(int signal_number) {
    (void)!write(STDERR_FILENO, "handler ran\n", 12);
    _exit(signal_number);
}

/* The MPI library of rank 0 writes to the first page. */
static void cause_library_fault(void) {
    signal(SIGSEGV, report_fault);
    if (rank == 0) MPI_Type_size(MPI_INT, (int *)8);
    MPI_Barrier(MPI_COMM_WORLD);
}

static void run_library_fault(void) { cause_library_fault(); }

/* In the first generation, the fault comes just before another rank's death is known. */
static void run_library_fault_beside_kill(void) {
    if (strcmp(getenv("RESPARE_GENERATION"), "0")) return;
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == rank_count - 1) usleep(200000), raise(SIGKILL);
    cause_library_fault();
}

static MPI_Info early_info = MPI_INFO_NULL;

/* MPI 4 allows info objects before MPI_Init. */
__attribute__((constructor)) static void create_early_info(int argc, char **argv) {
    if (argc < 2 || strcmp(argv[1], "early_info")) return;
    MPI_Info_create(&early_info);
    MPI_Info_set(early_info, "key", "early value");
}

static void run_early_info(void) {
    FOR_EACH_STEP {
        char value[32] = {0};
        int flag;
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Info_get(early_info, "key", sizeof(value) - 1, value, &flag);
        CHECK(flag && !strcmp(value, "early value"));
    }
    MPI_Info_free(&early_info);
}

MAIN(VARIANT(sparse_exchange), VARIANT(finalizing_rank), VARIANT(rank_in_barrier), VARIANT(leading_root),
     VARIANT(short_lived_datatypes), VARIANT(early_info), VARIANT(rank_in_broadcast),
     VARIANT(root_in_long_broadcast), VARIANT(root_in_reduction), VARIANT(rank_in_constructor),
     VARIANT(send_after_broadcast), VARIANT(overlapping_duplications), VARIANT(strided_broadcasts),
     VARIANT(long_wildcard_receives), VARIANT(printing_thread, MPI_THREAD_FUNNELED), VARIANT(library_fault),
     VARIANT(library_fault_beside_kill), VARIANT(finalizing_sender), VARIANT(sender_in_barrier),
     VARIANT(finalizing_leaf), VARIANT(idle_rank_past_scans), VARIANT(idle_rank_past_scatterv),
     VARIANT(idle_rank_past_user_objects), VARIANT(rank_in_group_constructor),
     VARIANT(rank_past_many_frees))
