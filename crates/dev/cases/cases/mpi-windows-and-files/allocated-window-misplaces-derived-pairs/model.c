#include "unmodified.h"

enum { PAIR_COUNT = 3 };
struct pair { double value; int index; };

static void print_pairs(const char *label, const struct pair *pairs) {
    printf("%s", label);
    for (int index = 0; index < PAIR_COUNT; index++) printf(" (%g,%d)", pairs[index].value, pairs[index].index);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    static struct pair origin[PAIR_COUNT], previous[PAIR_COUNT], current[PAIR_COUNT], *memory;
    MPI_Datatype pairs_type;
    MPI_Type_contiguous(PAIR_COUNT, MPI_DOUBLE_INT, &pairs_type);
    MPI_Type_commit(&pairs_type);
    MPI_Win window;
    MPI_Win_allocate(sizeof origin, sizeof *origin, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
    for (int index = 0; index < PAIR_COUNT; index++) {
        memory[index] = (struct pair){10 + index, 100 + index};
        origin[index] = (struct pair){50 + index, 200 + index};
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
        MPI_Get_accumulate(origin, 1, pairs_type, previous, 1, pairs_type, 1, 0, 1, pairs_type, MPI_MAXLOC, window);
        MPI_Win_flush(1, window);
        MPI_Get(current, sizeof current, MPI_BYTE, 1, 0, sizeof current, MPI_BYTE, window);
        MPI_Win_unlock(1, window);
        print_pairs("previous", previous);
        print_pairs("; current", current);
        puts("");
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
