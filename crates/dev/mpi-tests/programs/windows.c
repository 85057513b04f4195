/* One-sided communication, with epochs that are open at cuts. */
#include "common.h"

enum { SLOT_COUNT = 8 };

static MPI_Win allocate_window(int **base) {
    MPI_Win window;
    MPI_Win_allocate(SLOT_COUNT * sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, base, &window);
    fill_values(*base, SLOT_COUNT);
    MPI_Barrier(MPI_COMM_WORLD);
    return window;
}

static void run_fence_epochs(void) {
    static int slots[SLOT_COUNT];
    int *allocated, flag, *flavor, keyval;
    void *base;
    MPI_Comm communicator;
    MPI_Win windows[2];
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    MPI_Win_create(slots, sizeof slots, sizeof(int), MPI_INFO_NULL, communicator, &windows[0]);
    MPI_Comm_free(&communicator);
    windows[1] = allocate_window(&allocated);
    MPI_Win_set_name(windows[1], "halo");
    MPI_Win_create_keyval(MPI_WIN_NULL_COPY_FN, MPI_WIN_NULL_DELETE_FN, &keyval, NULL);
    MPI_Win_set_attr(windows[0], keyval, &keyval);
    FOR_EACH_STEP {
        MPI_Win window = windows[step % 2];
        int values[4], fetched[2], length;
        char name[MPI_MAX_OBJECT_NAME];
        fill_values(values, 4);
        MPI_Win_fence(MPI_MODE_NOPRECEDE, window);
        MPI_Put(values, 2, MPI_INT, right, 0, 2, MPI_INT, window);
        MPI_Get(fetched, 2, MPI_INT, left, 4, 2, MPI_INT, window);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Accumulate(values + 2, 2, MPI_INT, 0, 2, 2, MPI_INT, MPI_SUM, window);
        if (rank == step % rank_count) delay_rank();
        MPI_Win_fence(step % 3 ? MPI_MODE_NOSUCCEED : 0, window);
        RECORD(slots), record_bytes(allocated, sizeof slots), RECORD(fetched);
        slots[4] = allocated[5] = values[0];
        MPI_Win_get_attr(windows[1], MPI_WIN_BASE, &base, &flag);
        CHECK(flag && base == allocated);
        MPI_Win_get_attr(windows[1], MPI_WIN_CREATE_FLAVOR, &flavor, &flag), RECORD(*flavor);
        MPI_Win_get_attr(windows[0], keyval, &base, &flag);
        CHECK(flag && base == &keyval);
        MPI_Win_get_name(windows[1], name, &length), record_bytes(name, length);
    }
    MPI_Win_free(&windows[0]), MPI_Win_free(&windows[1]);
}

static void run_group_epochs(void) {
    int *slots;
    MPI_Group group, origins, targets;
    MPI_Win window = allocate_window(&slots);
    MPI_Win_get_group(window, &group);
    MPI_Group_incl(group, 1, &left, &origins), MPI_Group_incl(group, 1, &right, &targets);
    FOR_EACH_STEP {
        int values[2], flag;
        fill_values(values, 2);
        MPI_Win_post(origins, 0, window);
        if (rank == step % rank_count) delay_rank();
        MPI_Win_start(targets, 0, window);
        MPI_Put(values, 1, MPI_INT, right, 0, 1, MPI_INT, window);
        delay_rank();
        MPI_Accumulate(values + 1, 1, MPI_INT, right, 1, 1, MPI_INT, MPI_SUM, window);
        MPI_Win_complete(window);
        if (rank % 2) delay_rank();
        if (step % 2) MPI_Win_wait(window);
        else do MPI_Win_test(window, &flag); while (!flag);
        record_bytes(slots, SLOT_COUNT * sizeof(int));
    }
    MPI_Win_free(&window);
}

/* An increment is lost unless the lock stays exclusive across a restore. */
static void run_exclusive_locks(void) {
    int *slots, value;
    MPI_Win window = allocate_window(&slots);
    FOR_EACH_STEP {
        int target = step % rank_count;
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window);
        MPI_Get(&value, 1, MPI_INT, target, 0, 1, MPI_INT, window);
        MPI_Win_flush(target, window);
        delay_rank();
        value += rank + 1;
        MPI_Put(&value, 1, MPI_INT, target, 0, 1, MPI_INT, window);
        MPI_Win_unlock(target, window);
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Win_lock(MPI_LOCK_SHARED, target, 0, window);
        MPI_Get(&value, 1, MPI_INT, target, 0, 1, MPI_INT, window);
        if (step % 3 == 0) delay_rank(), MPI_Barrier(MPI_COMM_WORLD);
        MPI_Win_unlock(target, window), RECORD(value);
    }
    MPI_Win_free(&window);
}

/* One epoch lasts for the whole run, as in Global Arrays. */
static void run_lock_all(void) {
    int *slots;
    MPI_Win window = allocate_window(&slots);
    MPI_Win_lock_all(0, window);
    FOR_EACH_STEP {
        int values[2], fetched[3], ticket, one = 1;
        MPI_Request requests[3];
        fill_values(values, 2);
        MPI_Rput(values, 1, MPI_INT, right, 1, 1, MPI_INT, window, &requests[0]);
        MPI_Rget(&fetched[0], 1, MPI_INT, left, 7, 1, MPI_INT, window, &requests[1]);
        MPI_Rget_accumulate(values + 1, 1, MPI_INT, &fetched[1], 1, MPI_INT, right, 2, 1, MPI_INT, MPI_SUM, window, &requests[2]);
        MPI_Fetch_and_op(&one, &ticket, MPI_INT, 0, 0, MPI_SUM, window);
        MPI_Compare_and_swap(values, &one, &fetched[2], MPI_INT, left, 3, window);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);
        MPI_Win_flush_all(window);
        MPI_Allreduce(MPI_IN_PLACE, &ticket, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        MPI_Win_sync(window);
        RECORD(ticket), RECORD(fetched), record_bytes(slots, SLOT_COUNT * sizeof(int));
        slots[7] = values[0];
        MPI_Win_sync(window);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Win_unlock_all(window);
    MPI_Win_free(&window);
}

static void run_dynamic_window(void) {
    MPI_Win window;
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    FOR_EACH_STEP {
        int *slots, value;
        MPI_Aint address;
        MPI_Alloc_mem(SLOT_COUNT * sizeof(int), MPI_INFO_NULL, &slots);
        MPI_Win_attach(window, slots, SLOT_COUNT * sizeof(int));
        MPI_Get_address(slots + 2, &address);
        MPI_Sendrecv_replace(&address, 1, MPI_AINT, left, 0, right, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        fill_values(&value, 1);
        delay_rank();
        MPI_Win_lock(MPI_LOCK_SHARED, right, 0, window);
        MPI_Put(&value, 1, MPI_INT, right, address, 1, MPI_INT, window);
        MPI_Win_unlock(right, window);
        MPI_Barrier(MPI_COMM_WORLD);
        RECORD(slots[2]);
        MPI_Win_detach(window, slots);
        MPI_Free_mem(slots);
    }
    MPI_Win_free(&window);
}

/* The program keeps pointers into the segments of other ranks. */
static void run_shared_windows(void) {
    MPI_Comm worker, node;
    MPI_Win windows[2];
    MPI_Aint size;
    int *own, *neighbor, *table, node_rank, node_size, unit;
    /* Under mpiexec all ranks share a node, and under respare only those of one worker. */
    MPI_Comm_split(MPI_COMM_WORLD, rank < 2 ? 0 : rank, rank, &worker);
    MPI_Comm_split_type(worker, MPI_COMM_TYPE_SHARED, rank, MPI_INFO_NULL, &node);
    MPI_Comm_rank(node, &node_rank), MPI_Comm_size(node, &node_size);
    MPI_Win_allocate_shared(1500 * sizeof(int), sizeof(int), MPI_INFO_NULL, node, &own, &windows[0]);
    MPI_Win_shared_query(windows[0], (node_rank + 1) % node_size, &size, &unit, &neighbor);
    MPI_Win_allocate_shared(node_rank ? 0 : LARGE_COUNT * sizeof(int), sizeof(int), MPI_INFO_NULL, node, &table, &windows[1]);
    MPI_Win_shared_query(windows[1], MPI_PROC_NULL, &size, &unit, &table), RECORD(size);
    if (node_rank == 0) fill_values(table, LARGE_COUNT);
    MPI_Win_lock_all(MPI_MODE_NOCHECK, windows[0]);
    FOR_EACH_STEP {
        int fetched;
        fill_values(neighbor, 1500);
        if (node_rank == step % node_size) table[step * 701] += own - neighbor;
        delay_rank();
        MPI_Win_sync(windows[0]), MPI_Win_fence(0, windows[1]), MPI_Win_sync(windows[0]);
        record_bytes(own - 1500 * node_rank, 1500 * node_size * sizeof(int));
        RECORD(table[step * 701]), RECORD(table[step / 2 * 701]);
        MPI_Get(&fetched, 1, MPI_INT, 0, 1499, 1, MPI_INT, windows[0]);
        MPI_Win_flush(0, windows[0]), RECORD(fetched);
        MPI_Barrier(node);
    }
    MPI_Win_unlock_all(windows[0]);
    MPI_Win_free(&windows[0]), MPI_Win_free(&windows[1]);
}

/* Two pairs of ranks on one node create windows at the same time. */
static void run_disjoint_windows(void) {
    MPI_Comm pair;
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
    FOR_EACH_STEP {
        delay_rank();
        for (int index = 0; index < 5; index++) {
            int *counter, one = 1, count;
            MPI_Win window;
            MPI_Barrier(MPI_COMM_WORLD);
            MPI_Win_allocate_shared(sizeof(int), sizeof(int), MPI_INFO_NULL, pair, &counter, &window);
            *counter = step;
            MPI_Barrier(pair);
            MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
            MPI_Fetch_and_op(&one, &count, MPI_INT, 0, 0, MPI_SUM, window);
            MPI_Win_unlock(0, window);
            MPI_Allreduce(MPI_IN_PLACE, &count, 1, MPI_INT, MPI_SUM, pair);
            CHECK(count == 2 * step + 1);
            MPI_Win_free(&window);
        }
    }
}

MAIN(VARIANT(fence_epochs), VARIANT(group_epochs), VARIANT(exclusive_locks), VARIANT(lock_all),
     VARIANT(dynamic_window), VARIANT(shared_windows), VARIANT(disjoint_windows))
