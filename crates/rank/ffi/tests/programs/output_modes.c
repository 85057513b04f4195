/* Uses every mode of respare_get_output_path, with no synchronization between ranks. */
#include "output_common.h"

static const char *get_path(const char *name, int mode) {
    static char path[RESPARE_MAX_PATH];
    CHECK(respare_get_output_path(name, mode, path, sizeof path) >= 0);
    return path;
}

int main(void) {
    long step = start_rank();
    char log[64], counter[64];
    strcpy(log, format("logs/%d.txt", rank));
    strcpy(counter, format("counter-%d", rank));
    write_text(get_path(log, RESPARE_OUTPUT_CREATE), "wx", "header\n");
    write_text(get_path(counter, RESPARE_OUTPUT_CREATE), "w", "0");
    for (; step < STEP_COUNT; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        write_text(get_path(log, RESPARE_OUTPUT_APPEND), "w", format("step %ld", step));
        write_text(get_path(log, RESPARE_OUTPUT_APPEND), "w", " done\n");
        write_text(get_path(format("last-%d", rank), RESPARE_OUTPUT_CREATE), "a", format("%ld", step));
        if (step % 10 == 0)
            write_at(get_path(format("fields/%ld/%d", step, rank), RESPARE_OUTPUT_CREATE), 99999, "x");
        const char *path = get_path(counter, RESPARE_OUTPUT_UPDATE);
        CHECK(read_number(path) == step);
        write_at(path, 0, format("%ld ", step + 1));
        write_at(path, 100 + step * 7919 % 100 * 9000, "patch");

        const char *slice = format("%03ld:%03d ", step, rank);
        write_at(get_path("shared-last", RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED), 8 * rank, slice);
        write_at(get_path("shared-records", RESPARE_OUTPUT_UPDATE | RESPARE_OUTPUT_SHARED),
                 step * 4096 + 8 * rank, slice);
        if (respare_get_rank_count() > 1)
            write_at(get_path("shared-log", RESPARE_OUTPUT_APPEND | RESPARE_OUTPUT_SHARED), 8 * rank, slice);
    }
    return respare_finalize();
}
