/* Local calls whose answers must be the library's, before and after a restore. */
#include "common.h"

static void check_true_hint(MPI_Win window, const char *key) {
    char value[64] = {0};
    int flag;
    MPI_Info info;
    MPI_Win_get_info(window, &info);
    MPI_Info_get(info, key, sizeof(value) - 1, value, &flag);
    MPI_Info_free(&info);
#if OMPI_MAJOR_VERSION >= 5
    /* Under mpiexec, only some of its components report hints. */
    if (!*getenv("THROTTLE_FILE")) return;
#endif
    CHECK(flag && !strcmp(value, "true"));
}

static void check_window(MPI_Win window, const char *expected_name) {
    char name[MPI_MAX_OBJECT_NAME];
    int length;
    MPI_Win_get_name(window, name, &length);
    CHECK(!strcmp(name, expected_name));
    check_true_hint(window, "no_locks");
}

static int free_own_keyval(MPI_Comm communicator, int keyval, void *value, void *call_count) {
    ++*(int *)call_count;
    return MPI_Comm_free_keyval(&keyval);
}

/* MPICH allows a keyval to be freed again while attributes use it. */
static void check_repeated_keyval_free(void) {
#ifdef MPICH
    int keyval, call_count = 0;
    MPI_Comm communicators[3];
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, free_own_keyval, &keyval, &call_count);
    for (int index = 0; index < 3; index++) {
        MPI_Comm_dup(MPI_COMM_SELF, &communicators[index]);
        MPI_Comm_set_attr(communicators[index], keyval, NULL);
    }
    for (int index = 0; index < 3; index++) MPI_Comm_free(&communicators[index]);
    CHECK(call_count == 3);
#endif
}

static int fail_copy(MPI_Datatype datatype, int keyval, void *state, void *source, void *target, int *flag) {
    return MPI_ERR_OTHER;
}

static void check_failed_duplication(void) {
#ifdef MPICH
    int keyval;
    MPI_Datatype original, duplicate;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Type_create_keyval(fail_copy, MPI_TYPE_NULL_DELETE_FN, &keyval, NULL);
    MPI_Type_dup(MPI_INT, &original);
    MPI_Type_set_attr(original, keyval, NULL);
    CHECK(MPI_Type_dup(original, &duplicate) != MPI_SUCCESS && duplicate == MPI_DATATYPE_NULL);
#endif
}

/* Open MPI 4 does not set the error field. */
static void check_null_request(void) {
#ifdef MPICH
    int flag;
    MPI_Status status = {.MPI_ERROR = 77};
    MPI_Request_get_status(MPI_REQUEST_NULL, &flag, &status);
    CHECK(flag && status.MPI_ERROR == MPI_SUCCESS);
#endif
}

/* Rank 1 of the node allocates nothing. */
static void record_empty_segment(MPI_Comm node, const char *is_noncontiguous) {
    int node_rank, unit;
    void *base, *queried_base;
    MPI_Aint size;
    MPI_Info info;
    MPI_Win window;
    MPI_Comm_rank(node, &node_rank);
    MPI_Info_create(&info);
    MPI_Info_set(info, "alloc_shared_noncontig", is_noncontiguous);
    MPI_Win_allocate_shared(node_rank == 1 ? 0 : 8, 1, info, node, &base, &window);
    MPI_Win_shared_query(window, 1, &size, &unit, &queried_base);
    int answers[] = {base == NULL, queried_base == NULL, size};
    RECORD(answers);
    MPI_Info_free(&info), MPI_Win_free(&window);
}

static void run_node_windows(void) {
    struct { double value; int index; } *pairs, fetched[4];
    MPI_Comm node;
    MPI_Win window;
    /* The job has two ranks on each node. */
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &node);
    record_empty_segment(node, "true"), record_empty_segment(node, "false");
    /* Under mpiexec, Open MPI 4 gives one backing file to windows that are created at the same time. */
    for (int node_index = 0; 2 * node_index < rank_count; node_index++) {
        if (node_index == rank / 2) MPI_Win_allocate(sizeof fetched, 1, MPI_INFO_NULL, node, &pairs, &window);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    FOR_EACH_STEP {
        for (int index = 0; index < 4; index++) pairs[index].value = pairs[index].index = step + index;
        MPI_Win_fence(0, window);
        MPI_Get_accumulate(NULL, 0, MPI_DOUBLE_INT, fetched, 4, MPI_DOUBLE_INT, 1 - rank % 2, 0, 4, MPI_DOUBLE_INT,
                           MPI_NO_OP, window);
        delay_rank();
        MPI_Win_fence(0, window);
        for (int index = 0; index < 4; index++)
            CHECK(fetched[index].value == step + index && fetched[index].index == step + index);
    }
    MPI_Win_free(&window);
}

static void run_queries(void) {
    char name[MPI_MAX_OBJECT_NAME];
    int *base, length;
    MPI_Info info;
    MPI_Win window;
    MPI_Comm parent, child;
    MPI_Group group, even_group;
    MPI_Comm_dup(MPI_COMM_WORLD, &parent);
    MPI_Comm_group(parent, &group);
    MPI_Group_incl(group, 2, (int[]){0, 2}, &even_group);
    MPI_Info_create(&info);
    MPI_Info_set(info, "no_locks", "true");
    MPI_Win_allocate(sizeof(int), 1, info, parent, &base, &window);
    MPI_Win_get_name(window, name, &length);
    FOR_EACH_STEP {
        MPI_Aint address;
        MPI_Get_address(name, &address);
        CHECK(MPI_Aint_diff(MPI_Aint_add(address, step), address) == step);
        check_window(window, name);
        check_repeated_keyval_free();
        check_null_request();
        if (rank % 2 == 0) {
            MPI_Comm_create_group(parent, even_group, 0, &child);
            MPI_Allreduce(&step, &length, 1, MPI_INT, MPI_SUM, child), RECORD(length);
            MPI_Comm_free(&child);
        }
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Win_free(&window);
    check_failed_duplication();
}

MAIN(VARIANT(queries), VARIANT(node_windows))
