/* One rank changes a part of its 4 MiB in each step, until /run/release exists. */
#include <respare.h>
#include <stdint.h>
#include <unistd.h>

enum { CELL_COUNT = 1 << 19 };
static uint64_t cells[CELL_COUNT];

int main(void) {
    uint64_t step = 0;
    if (respare_init() < 0 || respare_protect("cells", cells, sizeof cells) < 0 || respare_restore(&step) < 0) return 9;
    for (; access("/run/release", F_OK); step++) {
        if (respare_checkpoint(step) < 0) return 9;
        cells[step % CELL_COUNT] = step;
        usleep(20000);
    }
    return respare_finalize() < 0;
}
