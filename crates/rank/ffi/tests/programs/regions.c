/* Rank 0 has no state, rank 1 has thousands of unaligned regions, and rank 2 has a region that
 * moves and changes size at every step. Each checks its restored bytes against a replay. */
#include <stdlib.h>

#include "check.h"

#define STEP_COUNT 100
#define REGION_COUNT 5000

static unsigned char get_expected_byte(uint64_t step, size_t index) {
    return (unsigned char)(((step + 1) * 0x9e3779b97f4a7c15 * (index + 1)) >> 56);
}

static size_t get_moving_size(uint64_t step) { return step % 7 == 6 ? 0 : step * 40507 % 700001; }

static unsigned char *allocate_bytes(size_t size) {
    unsigned char *bytes = calloc(size + 1, 1);
    CHECK(bytes);
    return bytes;
}

int main(void) {
    uint64_t step = 0;
    size_t size = 0;
    CHECK(respare_init() == 0);
    int rank = respare_get_rank();
    /* An unprotected byte follows each region of rank 1, and must stay 0. */
    char *is_gap = (char *)allocate_bytes(REGION_COUNT * 102);
    unsigned char *bytes = allocate_bytes(REGION_COUNT * 102);
    for (int index = 0; rank == 1 && index < REGION_COUNT; index++) {
        char name[32];
        snprintf(name, sizeof name, "region %d", index);
        CHECK(respare_protect(name, bytes + size, index % 101) == 0);
        size += index % 101;
        is_gap[size++] = 1;
    }
    if (rank == 2) {
        CHECK(respare_get_saved_size("moving", &size) >= 0);
        bytes = allocate_bytes(size);
        CHECK(respare_protect("moving", bytes, size) == 0);
    }
    int is_restored = respare_restore(&step);
    CHECK(is_restored >= 0);
    CHECK(rank != 2 || size == get_moving_size(step));
    for (size_t index = 0; is_restored && index < size; index++)
        CHECK(bytes[index] == (rank == 1 && is_gap[index] ? 0 : get_expected_byte(step, index)));

    for (; step < STEP_COUNT; step++) {
        if (rank == 2) {
            unsigned char *previous_bytes = bytes;
            bytes = allocate_bytes(size = get_moving_size(step));
            free(previous_bytes);
            CHECK(respare_protect("moving", bytes, size) == 0);
        }
        for (size_t index = 0; index < size; index++) bytes[index] = get_expected_byte(step, index);
        CHECK(respare_checkpoint(step) == 0);
    }
    printf("rank %d passed\n", rank);
    return respare_finalize();
}
