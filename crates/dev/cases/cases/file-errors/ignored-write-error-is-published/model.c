/* Rank 0 writes the file "result" and ignores every error. argv[1] names the call that follows the write. */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    advance_model();
    if (rank == 0) {
        int file = open("result", O_WRONLY | O_CREAT, 0600);
        (void)!write(file, "complete\n", 9);
        if (is_variant("fsync")) fsync(file);
        if (is_variant("fdatasync")) fdatasync(file);
        if (is_variant("fclose")) fclose(fdopen(file, "w"));
        else close(file);
    }
    return MPI_Finalize();
}
