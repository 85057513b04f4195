/* Rank 0 maps its input through a read-only descriptor, and then changes the file. */
#include <fcntl.h>
#include <mpi.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, is_stale = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        int reader = open("input", O_RDONLY);
        volatile char *mapping = mmap(NULL, 1, PROT_READ, MAP_SHARED, reader, 0);
        close(reader);
        is_stale = write(open("input", O_WRONLY), "!", 1) != 1 || *mapping != '!';
    }
    MPI_Finalize();
    return is_stale;
}
