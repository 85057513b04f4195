/* Rank 0 makes each kind of file that staging copies. Those with "open" in their names are open at a cut. */
#include <sys/stat.h>

#include "respare.h"
#include "unmodified.h"

static int write_file(const char *path, int flags, size_t length) {
    static const char content[200000] = {1};
    int descriptor = open(path, O_WRONLY | O_CREAT | flags, 0644);
    REQUIRE(descriptor >= 0 && write(descriptor, content, length) == (ssize_t)length);
    return descriptor;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    REQUIRE(respare_init() >= 0);
    if (rank == 0) {
        close(write_file("new", 0, 200000));
        close(write_file("rewritten", O_TRUNC, 200000));
        close(write_file("rewritten-small", O_TRUNC, 10));
        close(write_file("updated", 0, 200000));
        REQUIRE(rename("renamed", "wide/renamed") == 0 && mkdir("wide/directory", 0755) == 0);
        close(write_file("wide/small", 0, 10));
        char path[RESPARE_MAX_PATH];
        REQUIRE(respare_get_output_path("wide/from-path", RESPARE_OUTPUT_CREATE, path, sizeof path) == 0);
        close(write_file(path, 0, 200000));
        write_file("wide/open-large", 0, 200000);
        write_file("wide/open-small", 0, 10);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    wait_at_gate(1);
    if (rank == 0) close(write_file("wide/directory/later", 0, 200000));
    REQUIRE(respare_finalize() >= 0);
    return MPI_Finalize();
}
