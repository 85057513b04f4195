/* Calls of Fortran bindings that no program of gfortran makes. */
#include "common.h"

#include <dlfcn.h>

typedef void (*binding)();

static binding find_binding(const char *library, const char *name) {
    binding function = dlsym(dlopen(library, RTLD_NOW), name);
    CHECK(function);
    return function;
}

/* Open MPI's Fortran library is loaded after MPI_Init, as by a Python extension. Each name has the
 * spelling of another compiler. */
static void run_late_library(void) {
    const char *library = "libmpi_mpifh.so.40";
    binding send = find_binding(library, "mpi_isend"), wait = find_binding(library, "MPI_WAIT");
    binding receive = find_binding(library, "mpi_recv__");
    MPI_Fint world = MPI_Comm_c2f(MPI_COMM_WORLD), integer = MPI_Type_c2f(MPI_INT);
    FOR_EACH_STEP {
        int values[2], one = 1, request, status[6], error;
        fill_values(values, 2);
        send(&values[0], &one, &integer, &right, &step, &world, &request, &error);
        delay_rank();
        receive(&values[1], &one, &integer, &left, &step, &world, status, &error);
        wait(&request, status, &error);
        CHECK(MPI_Request_f2c(request) == MPI_REQUEST_NULL);
        RECORD(values);
    }
}

/* The first call through the late library is one that reads a field of a group, and no lookup
 * uses the library's handle or RTLD_DEFAULT. */
static void run_late_library_first_call(void) {
    MPI_Group world;
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Fint group = MPI_Group_c2f(world), one = 1, result, error;
    CHECK(dlopen("libmpi_mpifh.so.40", RTLD_NOW | RTLD_GLOBAL));
    ((binding)dlsym(RTLD_NEXT, "mpi_group_incl_"))(&group, &one, &rank, &result, &error);
}

/* Intel's compiler passes the two TYPE(C_PTR) arguments of a user operation by reference. */
static void add_doubled(int **input, int **output, int *count, MPI_Fint *datatype) {
    CHECK(*datatype == MPI_Type_c2f(MPI_INT));
    for (int index = 0; index < *count; index++) (*output)[index] += 2 * (*input)[index];
}

static void run_intel_f08_operation(void) {
    MPI_Fint operation, is_commutative = 0;
    find_binding("libmpifort.so.12", "mpi_op_create_f08_")(add_doubled, &is_commutative, &operation, NULL);
    FOR_EACH_STEP {
        int values[4];
        fill_values(values, 4);
        delay_rank();
        MPI_Reduce_local(values, values + 2, 2, MPI_INT, MPI_Op_f2c(operation)), RECORD(values);
        MPI_Barrier(MPI_COMM_WORLD);
    }
}

MAIN(VARIANT(late_library), VARIANT(late_library_first_call), VARIANT(intel_f08_operation))
