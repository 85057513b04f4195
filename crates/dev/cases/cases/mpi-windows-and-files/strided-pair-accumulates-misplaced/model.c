/* Prints each combination of layouts for which an accumulate differs from a local computation. */
#include "unmodified.h"

enum { PAIR_COUNT = 12, SELECTED_COUNT = 4, LAYOUT_COUNT = 4 };
struct pair { double value; int index; };
struct layout { MPI_Datatype datatype; int count, indexes[SELECTED_COUNT]; };
static MPI_Win window;

static void check_accumulate(struct layout *local, struct layout *target, MPI_Op operation, int is_fetch) {
    struct pair origin[PAIR_COUNT], memory[PAIR_COUNT], expected_memory[PAIR_COUNT];
    struct pair result[PAIR_COUNT] = {0}, expected_result[PAIR_COUNT] = {0};
    for (int index = 0; index < PAIR_COUNT; index++) {
        memory[index] = expected_memory[index] = (struct pair){10 + index, 100 + index};
        origin[index] = (struct pair){50 + index, 200 + index};
    }
    for (int index = 0; index < SELECTED_COUNT; index++) {
        if (is_fetch) expected_result[local->indexes[index]] = memory[1 + target->indexes[index]];
        if (operation != MPI_NO_OP) expected_memory[1 + target->indexes[index]] = origin[local->indexes[index]];
    }
    MPI_Put(memory, sizeof memory, MPI_BYTE, 1, 0, sizeof memory, MPI_BYTE, window);
    MPI_Win_flush(1, window);
    if (operation == MPI_NO_OP)
        MPI_Get_accumulate(NULL, 0, MPI_BYTE, result, local->count, local->datatype, 1, 1, target->count,
                           target->datatype, operation, window);
    else if (is_fetch)
        MPI_Get_accumulate(origin, local->count, local->datatype, result, local->count, local->datatype, 1, 1,
                           target->count, target->datatype, operation, window);
    else
        MPI_Accumulate(origin, local->count, local->datatype, 1, 1, target->count, target->datatype, operation, window);
    MPI_Win_flush(1, window);
    MPI_Get(memory, sizeof memory, MPI_BYTE, 1, 0, sizeof memory, MPI_BYTE, window);
    MPI_Win_flush(1, window);
    for (int index = 0; index < PAIR_COUNT; index++)
        if (memory[index].value != expected_memory[index].value || memory[index].index != expected_memory[index].index ||
            result[index].value != expected_result[index].value || result[index].index != expected_result[index].index) {
            printf("wrong: index=%d local_end=%d target_end=%d is_fetch=%d\n", index, local->indexes[3],
                   target->indexes[3], is_fetch);
            return;
        }
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    struct layout layouts[LAYOUT_COUNT] = {
        {MPI_DOUBLE_INT, 4, {0, 1, 2, 3}}, {0, 2, {0, 1, 2, 3}}, {0, 2, {0, 3, 4, 7}}, {0, 1, {9, 2, 6, 5}}};
    MPI_Type_contiguous(2, MPI_DOUBLE_INT, &layouts[1].datatype);
    MPI_Type_vector(2, 1, 3, MPI_DOUBLE_INT, &layouts[2].datatype);
    MPI_Type_create_indexed_block(4, 1, layouts[3].indexes, MPI_DOUBLE_INT, &layouts[3].datatype);
    for (int index = 1; index < LAYOUT_COUNT; index++) MPI_Type_commit(&layouts[index].datatype);
    struct pair *memory;
    MPI_Win_allocate(PAIR_COUNT * sizeof *memory, sizeof *memory, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
    if (rank == 0) {
        MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
        for (int index = 0; index < LAYOUT_COUNT * LAYOUT_COUNT; index++) {
            struct layout *local = &layouts[index / LAYOUT_COUNT], *target = &layouts[index % LAYOUT_COUNT];
            check_accumulate(local, target, MPI_MAXLOC, 0);
            check_accumulate(local, target, MPI_MAXLOC, 1);
            check_accumulate(local, target, MPI_REPLACE, 1);
            check_accumulate(local, target, MPI_NO_OP, 1);
        }
        MPI_Win_unlock(1, window);
        puts("checked");
    }
    MPI_Win_free(&window);
    return MPI_Finalize();
}
