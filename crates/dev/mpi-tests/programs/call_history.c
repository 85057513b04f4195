/* Sums on new communicators, after pseudo-random sequences of the calls that MPICH may count. */
#include "common.h"

enum { SEQUENCE_COUNT = 2, CALL_COUNT = 7, MAX_COUNT = 70000, WIDE_COUNT = 1024 };
static double input[MAX_COUNT], output[MAX_COUNT];
static int counts[64];
static MPI_Op operations[3];
static MPI_Datatype wide_type;

/* The sequence is the same on all ranks. */
static int draw_number(int limit) {
    static uint64_t seed = 1;
    seed = seed * 6364136223846793005u + 1442695040888963407u;
    return (seed >> 33) % limit;
}

static void add_doubles(void *source, void *target, int *count, MPI_Datatype *datatype) {
    for (int index = 0; index < *count * (*datatype == wide_type ? WIDE_COUNT : 1); index++)
        ((double *)target)[index] += ((double *)source)[index];
}

static void create_window(MPI_Comm communicator, int flavor) {
    MPI_Win window;
    void *base;
    if (flavor == 0) MPI_Win_create(input, 8, 1, MPI_INFO_NULL, communicator, &window);
    if (flavor == 1) MPI_Win_allocate(8, 1, MPI_INFO_NULL, communicator, &base, &window);
    if (flavor == 2) MPI_Win_create_dynamic(MPI_INFO_NULL, communicator, &window);
    MPI_Win_free(&window);
}

/* Only the last rank forms the second group of an intercommunicator. */
static void call_collective(MPI_Comm communicator, int is_inter) {
    int count = (int[]){0, 64, 64, 64, 2000}[draw_number(5)], root = draw_number(rank_count);
    int is_last = rank == rank_count - 1, variant = draw_number(6), kind = draw_number(16);
    MPI_Op operation = operations[variant < 3 ? 0 : variant < 5 ? 1 : 2];
    MPI_Datatype datatype = variant == 3 ? wide_type : MPI_DOUBLE;
    MPI_Comm child = MPI_COMM_NULL;
    MPI_File file;
    if (is_inter) root = is_last ? MPI_ROOT : 0;
    if (datatype == wide_type && kind < 8) count = 2;
    memset(output, 0, sizeof output);
    if (kind < 4) MPI_Allreduce(input, output, count, datatype, operation, communicator);
    else if (kind < 8) MPI_Reduce(input, output, count, datatype, operation, root, communicator);
    else if (kind < 10) {
        int size = variant == 0 ? MAX_COUNT : count;
        MPI_Bcast(output, size, MPI_DOUBLE, root, communicator);
    } else if (kind == 10) MPI_Barrier(communicator);
    else if (kind == 11) MPI_Comm_split(communicator, 0, rank, &child);
    else if (kind == 12) {
        for (int index = 0; index < rank_count; index++) counts[index] = 16;
        if (is_inter && is_last) counts[0] *= rank_count - 1;
        if (variant % 2) MPI_Reduce_scatter(input, output, counts, MPI_DOUBLE, MPI_SUM, communicator);
        else MPI_Reduce_scatter_block(input, output, counts[0], MPI_DOUBLE, MPI_SUM, communicator);
    } else if (kind == 13 && variant < 3) MPI_Comm_dup(communicator, &child);
    else if (kind == 13 && is_inter) {
        MPI_Group group;
        MPI_Comm_group(communicator, &group);
        MPI_Comm_create(communicator, group, &child);
        MPI_Group_free(&group);
    } else if (is_inter) MPI_Intercomm_merge(communicator, is_last, &child);
    else if (kind < 15) MPI_Scan(input, output, count, MPI_DOUBLE, operation, communicator);
    else if (variant < 3) create_window(communicator, variant);
    else {
        MPI_File_open(communicator, "/etc/passwd", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
        MPI_File_close(&file);
    }
    if (child != MPI_COMM_NULL) MPI_Comm_free(&child);
    record_bytes(output, 64 * sizeof *output);
}

static void run_sequence(void) {
    MPI_Comm communicator, group;
    int kind = draw_number(4), is_inter = kind == 3, is_last = rank == rank_count - 1;
    if (kind < 2) MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    /* The members of a node are not consecutive in this one. */
    if (kind == 2) MPI_Comm_split(MPI_COMM_WORLD, 0, rank % 2, &communicator);
    if (is_inter) {
        MPI_Comm_split(MPI_COMM_WORLD, is_last, rank, &group);
        MPI_Intercomm_create(group, 0, MPI_COMM_WORLD, is_last ? 0 : rank_count - 1, 0, &communicator);
        MPI_Comm_free(&group);
    }
    int delay_index = draw_number(3);
    for (int index = 0; index < CALL_COUNT; index++) {
        call_collective(communicator, is_inter);
        if (index == delay_index) delay_rank();
    }
    MPI_Comm_free(&communicator);
}

static void run_first_calls(void) {
    for (int index = 0; index < MAX_COUNT; index++) input[index] = 1.0 / (7 * rank + index + 3);
    operations[0] = MPI_SUM;
    MPI_Op_create(add_doubles, 1, &operations[1]);
    MPI_Op_create(add_doubles, 0, &operations[2]);
    MPI_Type_contiguous(WIDE_COUNT, MPI_DOUBLE, &wide_type);
    MPI_Type_commit(&wide_type);
    for (int index = 0; index < CALL_COUNT; index++) call_collective(MPI_COMM_WORLD, 0);
    FOR_EACH_STEP
        for (int index = 0; index < SEQUENCE_COUNT; index++) run_sequence();
}

MAIN(VARIANT(first_calls))
