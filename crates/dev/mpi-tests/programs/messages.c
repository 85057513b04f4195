/* Requests and messages that are pending at cuts. */
#include "common.h"

#include <pthread.h>

static int outgoing[2][LARGE_COUNT], incoming[2][LARGE_COUNT];

/* Alternates between eager and rendezvous messages. */
static int get_message_length(void) { return step % 2 ? LARGE_COUNT : 3; }

static void record_message(int *values, MPI_Status *status) {
    int count;
    MPI_Get_count(status, MPI_INT, &count);
    for (int index = 1; index < count; index++) CHECK(values[index] == values[0] + index);
    record_status(status, MPI_INT), RECORD(values[0]);
    memset(values, 0, count * sizeof(int));
}

static void complete_requests(MPI_Request requests[4], MPI_Status statuses[4]) {
    for (int done_count = 0; done_count < 4;) {
        int indices[4], count = 1, flag = 1;
        MPI_Status results[4];
        switch (step / 2 % 7) {
        case 0: MPI_Waitall(4, requests, statuses); return;
        case 1: do MPI_Testall(4, requests, &flag, statuses); while (!flag); return;
        case 2: MPI_Waitany(4, requests, indices, results); break;
        case 3: MPI_Testany(4, requests, indices, &flag, results); break;
        case 4: MPI_Waitsome(4, requests, &count, indices, results); break;
        case 5: MPI_Testsome(4, requests, &count, indices, results); break;
        case 6: MPI_Test(&requests[indices[0] = done_count], &flag, results); break;
        }
        for (int index = 0; flag && index < count; index++, done_count++)
            statuses[indices[index]] = results[index];
    }
}

static void exchange_halos(int is_persistent) {
    MPI_Request requests[4];
    MPI_Status statuses[4];
    if (is_persistent) {
        MPI_Recv_init(incoming[0], LARGE_COUNT, MPI_INT, left, 0, MPI_COMM_WORLD, &requests[0]);
        MPI_Recv_init(incoming[1], LARGE_COUNT, MPI_INT, right, 1, MPI_COMM_WORLD, &requests[1]);
        MPI_Send_init(outgoing[0], LARGE_COUNT, MPI_INT, right, 0, MPI_COMM_WORLD, &requests[2]);
        MPI_Ssend_init(outgoing[1], 5, MPI_INT, left, 1, MPI_COMM_WORLD, &requests[3]);
    }
    FOR_EACH_STEP {
        int length = get_message_length();
        fill_values(outgoing[0], LARGE_COUNT), fill_values(outgoing[1], LARGE_COUNT);
        if (is_persistent) {
            MPI_Startall(2, requests + 2);
        } else {
            MPI_Isend(outgoing[0], length, MPI_INT, right, 0, MPI_COMM_WORLD, &requests[2]);
            MPI_Issend(outgoing[1], length, MPI_INT, left, 1, MPI_COMM_WORLD, &requests[3]);
        }
        delay_rank();
        if (is_persistent) {
            MPI_Start(&requests[0]), MPI_Start(&requests[1]);
        } else {
            MPI_Irecv(incoming[0], LARGE_COUNT, MPI_INT, left, 0, MPI_COMM_WORLD, &requests[0]);
            MPI_Irecv(incoming[1], LARGE_COUNT, MPI_INT, right, 1, MPI_COMM_WORLD, &requests[1]);
        }
        if (rank == step % rank_count) delay_rank();
        complete_requests(requests, statuses);
        record_message(incoming[0], &statuses[0]), record_message(incoming[1], &statuses[1]);
        for (int index = 0; index < 4; index++) CHECK((requests[index] != MPI_REQUEST_NULL) == is_persistent);
    }
    for (int index = 0; is_persistent && index < 4; index++) MPI_Request_free(&requests[index]);
}

static void run_nonblocking_requests(void) { exchange_halos(0); }
static void run_persistent_requests(void) { exchange_halos(1); }

static void run_nonblocking_collectives(void) {
    MPI_Comm half;
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &half);
    FOR_EACH_STEP {
        int send[16], sums[16], exchanged[16] = {0};
        MPI_Request requests[4];
        MPI_Status statuses[4];
        fill_values(send, 16), fill_values(outgoing[0], LARGE_COUNT);
        MPI_Iallreduce(send, sums, 16, MPI_INT, MPI_SUM, half, &requests[0]);
        if (rank == step % rank_count) delay_rank();
        MPI_Ibcast(outgoing[0], LARGE_COUNT, MPI_INT, step % rank_count, MPI_COMM_WORLD, &requests[1]);
        MPI_Ialltoall(send, 1, MPI_INT, exchanged, 1, MPI_INT, MPI_COMM_WORLD, &requests[2]);
        MPI_Ibarrier(half, &requests[3]);
        delay_rank();
        complete_requests(requests, statuses);
        RECORD(sums), RECORD(exchanged), RECORD(outgoing[0][LARGE_COUNT - 1]);
    }
}

static int query_request(void *state, MPI_Status *status) {
    MPI_Status_set_elements(status, MPI_INT, *(int *)state);
    MPI_Status_set_cancelled(status, 0);
    return status->MPI_SOURCE = 1, status->MPI_TAG = 2, MPI_SUCCESS;
}
static int free_request(void *state) { return RECORD(*(int *)state), MPI_SUCCESS; }
static int cancel_request(void *state, int is_complete) { return MPI_SUCCESS; }

static void run_special_requests(void) {
    FOR_EACH_STEP {
        MPI_Request generalized, cancelled, freed, null_peer;
        MPI_Status status;
        int unused, flag;
        fill_values(outgoing[0], LARGE_COUNT);
        MPI_Grequest_start(query_request, free_request, cancel_request, &step, &generalized);
        MPI_Irecv(&unused, 1, MPI_INT, left, 99, MPI_COMM_WORLD, &cancelled);
        MPI_Irecv(&unused, 1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &null_peer);
        MPI_Isend(outgoing[0], get_message_length(), MPI_INT, right, 0, MPI_COMM_WORLD, &freed);
        MPI_Request_free(&freed);
        if (step % 3) MPI_Cancel(&cancelled);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        if (step % 3 == 0) MPI_Cancel(&cancelled);
        MPI_Wait(&cancelled, &status), MPI_Test_cancelled(&status, &flag);
        CHECK(flag);
        MPI_Request_get_status(generalized, &flag, &status);
        CHECK(!flag);
        MPI_Grequest_complete(generalized);
        MPI_Wait(&generalized, &status), record_status(&status, MPI_INT);
        MPI_Wait(&null_peer, &status), MPI_Get_count(&status, MPI_INT, &flag);
        CHECK(flag == 0);
        MPI_Recv(incoming[0], LARGE_COUNT, MPI_INT, left, 0, MPI_COMM_WORLD, &status);
        record_message(incoming[0], &status);
        MPI_Barrier(MPI_COMM_WORLD);
    }
}

/* Two receives with one envelope are always pending, and must match in the order of their posting. */
static void run_preposted_receives(void) {
    MPI_Request requests[2];
    MPI_Status status;
    for (int index = 0; index < 2; index++)
        MPI_Irecv(incoming[index], LARGE_COUNT, MPI_INT, left, MPI_ANY_TAG, MPI_COMM_WORLD, &requests[index]);
    FOR_EACH_STEP {
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        fill_values(outgoing[0], LARGE_COUNT);
        MPI_Rsend(outgoing[0], get_message_length(), MPI_INT, right, step, MPI_COMM_WORLD);
        MPI_Wait(&requests[step % 2], &status), record_message(incoming[step % 2], &status);
        if (step + 2 < STEP_COUNT)
            MPI_Irecv(incoming[step % 2], LARGE_COUNT, MPI_INT, left, MPI_ANY_TAG, MPI_COMM_WORLD, &requests[step % 2]);
    }
}

/* Each message is received in the step after its send, in one of five ways. */
static void run_messages_in_flight(void) {
    MPI_Request requests[2], request;
    MPI_Message message;
    MPI_Status status;
    FOR_EACH_STEP {
        int flag, method = step / 2 % 5;
        fill_values(outgoing[step % 2], LARGE_COUNT);
        if (step + 1 < STEP_COUNT)
            MPI_Isend(outgoing[step % 2], get_message_length(), MPI_INT, right, 4, MPI_COMM_WORLD, &requests[step % 2]);
        if (step == 0) continue;
        if (method == 1) MPI_Probe(left, 4, MPI_COMM_WORLD, &status), record_status(&status, MPI_INT);
        if (method == 2) do MPI_Iprobe(left, MPI_ANY_TAG, MPI_COMM_WORLD, &flag, &status); while (!flag);
        if (method == 3) MPI_Mprobe(left, 4, MPI_COMM_WORLD, &message, &status);
        if (method == 4) do MPI_Improbe(left, 4, MPI_COMM_WORLD, &flag, &message, &status); while (!flag);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        if (method == 3) MPI_Mrecv(incoming[0], LARGE_COUNT, MPI_INT, &message, &status);
        else if (method == 4) MPI_Imrecv(incoming[0], LARGE_COUNT, MPI_INT, &message, &request), MPI_Wait(&request, &status);
        else MPI_Recv(incoming[0], LARGE_COUNT, MPI_INT, left, 4, MPI_COMM_WORLD, &status);
        record_message(incoming[0], &status);
        MPI_Wait(&requests[(step + 1) % 2], MPI_STATUS_IGNORE);
        MPI_Sendrecv_replace(&digest, 1, MPI_UINT64_T, left, 5, right, 5, MPI_COMM_WORLD, &status);
    }
}

/* The order among senders is free, but each sender's messages must arrive once and in order. */
static void run_wildcard_receives(void) {
    FOR_EACH_STEP {
        int root = step % rank_count, values[3], counts[16] = {0}, sum = 0;
        MPI_Request requests[3];
        MPI_Status status;
        fill_values(values, 3);
        for (int index = 0; index < 3; index++)
            MPI_Isend(&values[index], 1, MPI_INT, root, index, MPI_COMM_WORLD, &requests[index]);
        for (int index = 0, value; rank == root && index < 3 * rank_count; index++) {
            if (index % 5 == 1) delay_rank();
            MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
            CHECK(status.MPI_TAG == counts[status.MPI_SOURCE]++);
            sum += value * (status.MPI_SOURCE + 1);
        }
        MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);
        MPI_Bcast(&sum, 1, MPI_INT, root, MPI_COMM_WORLD), RECORD(sum);
    }
}

static void run_buffered_sends(void) {
    int size = 4 * (sizeof outgoing[0] + MPI_BSEND_OVERHEAD), detached_size;
    void *buffer = malloc(size), *detached;
    MPI_Buffer_attach(buffer, size);
    FOR_EACH_STEP {
        MPI_Request request;
        MPI_Status status;
        fill_values(outgoing[0], LARGE_COUNT);
        MPI_Bsend(outgoing[0], get_message_length(), MPI_INT, right, 0, MPI_COMM_WORLD);
        MPI_Ibsend(outgoing[0] + 1, LARGE_COUNT - 1, MPI_INT, right, 1, MPI_COMM_WORLD, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        memset(outgoing[0], 0, sizeof outgoing[0]);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        for (int tag = 1; tag >= 0; tag--) {
            MPI_Recv(incoming[0], LARGE_COUNT, MPI_INT, left, tag, MPI_COMM_WORLD, &status);
            record_message(incoming[0], &status);
        }
        MPI_Buffer_detach(&detached, &detached_size);
        CHECK(detached == buffer && detached_size == size);
        MPI_Buffer_attach(buffer, size);
    }
}

/* The last rank writes what the others compute, and blocks in a receive for most of the time. */
static void run_io_server(void) {
    MPI_Comm group;
    int server = rank_count - 1;
    MPI_Comm_split(MPI_COMM_WORLD, rank == server, rank, &group);
    FILE *file = rank == server ? fopen("history.txt", "w") : NULL;
    FOR_EACH_STEP {
        MPI_Status status;
        int value;
        if (rank != server) {
            fill_values(&value, 1);
            delay_rank();
            MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, group), RECORD(value);
            fill_values(outgoing[0], LARGE_COUNT);
            if (step % 4 == 3) MPI_Ssend(outgoing[0], LARGE_COUNT, MPI_INT, server, step, MPI_COMM_WORLD);
        }
        for (int source = 0; rank == server && step % 4 == 3 && source < server; source++) {
            MPI_Recv(incoming[0], LARGE_COUNT, MPI_INT, source, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
            record_message(incoming[0], &status);
            fprintf(file, "%d %d %lx\n", step, source, digest);
        }
    }
    if (file) fclose(file);
}

struct worker {
    pthread_t thread;
    MPI_Comm communicator;
    unsigned value;
};

static void *run_worker(void *argument) {
    struct worker *worker = argument;
    for (int index = 0; index < STEP_COUNT; index++) {
        unsigned received;
        MPI_Sendrecv(&worker->value, 1, MPI_UNSIGNED, right, 0, &received, 1, MPI_UNSIGNED, left, 0,
                     worker->communicator, MPI_STATUS_IGNORE);
        delay_rank();
        MPI_Allreduce(MPI_IN_PLACE, &received, 1, MPI_UNSIGNED, MPI_BXOR, worker->communicator);
        worker->value = worker->value * 31 + received + index;
    }
    return NULL;
}

static void run_threads(void) {
    struct worker workers[2];
    for (int index = 0; index < 2; index++) {
        MPI_Comm_dup(MPI_COMM_WORLD, &workers[index].communicator);
        workers[index].value = 7 * rank + index;
    }
    for (int index = 0; index < 2; index++) pthread_create(&workers[index].thread, NULL, run_worker, &workers[index]);
    FOR_EACH_STEP {
        int value;
        fill_values(&value, 1);
        delay_rank();
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD), RECORD(value);
    }
    for (int index = 0; index < 2; index++) pthread_join(workers[index].thread, NULL), RECORD(workers[index].value);
}

MAIN(VARIANT(nonblocking_requests), VARIANT(persistent_requests), VARIANT(nonblocking_collectives),
     VARIANT(special_requests), VARIANT(preposted_receives), VARIANT(messages_in_flight),
     VARIANT(wildcard_receives), VARIANT(buffered_sends), VARIANT(io_server),
     VARIANT(threads, MPI_THREAD_MULTIPLE))
