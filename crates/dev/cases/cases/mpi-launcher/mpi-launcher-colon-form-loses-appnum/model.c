/* Splits MPI_COMM_WORLD by MPI_APPNUM, as a coupler does, and prints the size of its component. */
#include "unmodified.h"

int main(int argc, char **argv) {
    int *application_index, is_set, component_size;
    MPI_Comm component;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &application_index, &is_set);
    REQUIRE(is_set);
    MPI_Comm_split(MPI_COMM_WORLD, *application_index, rank, &component);
    MPI_Comm_size(component, &component_size);
    printf("%s: appnum=%d size=%d\n", variant, *application_index, component_size);
    return MPI_Finalize();
}
