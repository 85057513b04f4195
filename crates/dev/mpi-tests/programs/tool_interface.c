/* Uses the tool interface as ESMF and profilers do. */
#include "common.h"

/* Open MPI does not describe the variables of components that MPI_Init has closed. */
#ifdef OPEN_MPI
#define VARIABLE_NAME "mpi_add_procs_cutoff"
#else
#define VARIABLE_NAME "MPIR_CVAR_BCAST_MIN_PROCS"
#endif

static void run_control_variable(void) {
    int level, index, count, value;
    MPI_T_cvar_handle handle;
    MPI_T_pvar_session session;
    CHECK(MPI_T_init_thread(MPI_THREAD_SINGLE, &level) == MPI_SUCCESS);
    CHECK(MPI_T_cvar_get_index(VARIABLE_NAME, &index) == MPI_SUCCESS);
    CHECK(MPI_T_cvar_handle_alloc(index, NULL, &handle, &count) == MPI_SUCCESS && count == 1);
    CHECK(MPI_T_pvar_get_num(&count) == MPI_SUCCESS && MPI_T_pvar_session_create(&session) == MPI_SUCCESS);
    FOR_EACH_STEP {
        char name[64] = {0};
        int length = sizeof name, verbosity, binding, scope, size;
        MPI_Datatype datatype;
        MPI_T_enum values;
        delay_rank();
        CHECK(MPI_T_cvar_get_info(index, name, &length, &verbosity, &datatype, &values, NULL, &(int){0}, &binding, &scope) == MPI_SUCCESS);
        CHECK(MPI_Type_size(datatype, &size) == MPI_SUCCESS && size == sizeof value);
        CHECK(MPI_T_cvar_read(handle, &value) == MPI_SUCCESS);
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, datatype, MPI_SUM, MPI_COMM_WORLD);
        RECORD(name), RECORD(value);
    }
    CHECK(MPI_T_cvar_handle_free(&handle) == MPI_SUCCESS && MPI_T_pvar_session_free(&session) == MPI_SUCCESS);
    CHECK(MPI_T_finalize() == MPI_SUCCESS);
}

MAIN(VARIANT(control_variable))
