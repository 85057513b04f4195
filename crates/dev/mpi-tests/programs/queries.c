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

MAIN(VARIANT(queries))
