/* Each rank prints its directory, the number of ranks on its node, and the variables that its arguments name. */
#include "unmodified.h"

int main(int argc, char **argv) {
    MPI_Comm node;
    int node_rank_count;
    char directory[4096];
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 20; step++) advance_model();
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_size(node, &node_rank_count);
    REQUIRE(getcwd(directory, sizeof directory));
    printf("%s %d", strrchr(directory, '/') + 1, node_rank_count);
    for (int index = 1; index < argc; index++) printf(" %s", getenv(argv[index]) ?: "unset");
    printf("\n");
    return MPI_Finalize();
}
