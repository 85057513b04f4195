/* One region over 4 GiB. A fresh process waits to be killed; a restored one checks the region. */
#include <stdlib.h>
#include <unistd.h>

#include "check.h"

static int flush_count;
static void count_flush(void) { flush_count++; }

int main(void) {
    const size_t count = (((size_t)4 << 30) + (3 << 20)) / sizeof(uint64_t), stride = 65537;
    uint64_t step = 0, *words = calloc(count, sizeof(uint64_t));
    CHECK(words && respare_init() == 0);
    CHECK(respare_protect("large", words, count * sizeof(uint64_t)) == 0);
    int is_restored = respare_restore(&step);
    CHECK(is_restored >= 0);
    for (size_t index = 0; !is_restored && index < count; index += stride) words[index] = ~index;
    CHECK(respare_add_flush_function(count_flush) == 0 && respare_checkpoint(0) == 0);
    CHECK(is_restored || flush_count > 0);
    while (!is_restored) pause();
    for (size_t index = 0; index < count; index++)
        CHECK(words[index] == (index % stride ? 0 : ~index));
    puts("passed");
    return respare_finalize();
}
