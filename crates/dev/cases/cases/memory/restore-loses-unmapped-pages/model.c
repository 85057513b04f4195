/* Usage: model split|shrunk|gap|modified. Changes a mapping before the steps, and checks after them what the change has hidden. */
#define _GNU_SOURCE
#define STEP_COUNT 60
#include <sys/mman.h>

#include "unmodified.h"

#ifndef PAGE_COUNT
#define PAGE_COUNT 600
#endif
enum { PAGE_BYTES = 4096, TOTAL_BYTES = PAGE_COUNT * PAGE_BYTES, WRITABLE = PROT_READ | PROT_WRITE };

static char get_expected_byte(int page) { return page % 3 ? 1 + page % 100 : 0; }

static char *create_mapping(void) {
    char *pages = mmap(NULL, TOTAL_BYTES, WRITABLE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    REQUIRE(pages != MAP_FAILED);
    for (int page = 0; page < PAGE_COUNT; page++)
        if (get_expected_byte(page)) pages[page * PAGE_BYTES] = get_expected_byte(page);
    return pages;
}

static char *map_removed_file(void) {
    char *content = create_mapping();
    int descriptor = open(".", O_TMPFILE | O_RDWR, 0600);
    REQUIRE(write(descriptor, content, TOTAL_BYTES) == TOTAL_BYTES && munmap(content, TOTAL_BYTES) == 0);
    char *pages = mmap(NULL, TOTAL_BYTES, WRITABLE, MAP_PRIVATE, descriptor, 0);
    REQUIRE(pages != MAP_FAILED && close(descriptor) == 0);
    return pages;
}

static int count_wrong_pages(const char *pages) {
    int wrong_count = 0;
    REQUIRE(pages != MAP_FAILED);
    for (int page = 0; page < PAGE_COUNT; page++) wrong_count += pages[page * PAGE_BYTES] != get_expected_byte(page);
    return wrong_count;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    char *split = create_mapping(), *shrunk = create_mapping(), *gapped = create_mapping(), *modified = map_removed_file();
    REQUIRE(mprotect(split + 5 * PAGE_BYTES, PAGE_BYTES, PROT_READ) == 0);
    REQUIRE(mremap(shrunk, TOTAL_BYTES, 2 * PAGE_BYTES, 0) == shrunk);
    REQUIRE(munmap(gapped + 2 * PAGE_BYTES, 400 * PAGE_BYTES) == 0);
    for (int page = 0; page < PAGE_COUNT; page += 2) modified[page * PAGE_BYTES] = -1;
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    char *result = NULL;
    if (is_variant("split")) {
        REQUIRE(mprotect(split, TOTAL_BYTES, WRITABLE) == 0);
        result = mremap(split, TOTAL_BYTES, TOTAL_BYTES + PAGE_BYTES, MREMAP_MAYMOVE);
    } else if (is_variant("shrunk")) {
        result = mremap(shrunk, 2 * PAGE_BYTES, TOTAL_BYTES, MREMAP_MAYMOVE);
    } else if (is_variant("gap")) {
        result = mremap(gapped, 2 * PAGE_BYTES, TOTAL_BYTES, MREMAP_MAYMOVE);
        REQUIRE(result != MAP_FAILED);
        result[500 * PAGE_BYTES + 1] = 7;
        REQUIRE(gapped[500 * PAGE_BYTES + 1] == 7);
    } else {
        for (int page = 0; page < PAGE_COUNT; page += 2) REQUIRE(modified[page * PAGE_BYTES] == -1);
        REQUIRE(madvise(modified, TOTAL_BYTES, MADV_DONTNEED) == 0);
        result = modified;
    }
    int wrong_count = count_wrong_pages(result), total_count;
    MPI_Reduce(&wrong_count, &total_count, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("wrong_page_count=%d\n", total_count);
    return finalize_model();
}
