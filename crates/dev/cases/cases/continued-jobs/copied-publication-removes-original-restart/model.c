/* Continues from the restart that `pointer` names, up to step argv[2]. Restarts are in the directory argv[1]. */
#include "unmodified.h"

#define PART_COUNT 150

static const char *format_part_path(int step, int part) {
    static char path[256];
    sprintf(path, "%s/restart-%d.%d", variant, step, part);
    return path;
}

static void write_number(const char *path, const char *mode, int number) {
    FILE *file = fopen(path, mode);
    REQUIRE(file && fprintf(file, "%d\n", number) > 0 && !fclose(file));
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int step = 0;
    FILE *pointer = fopen("pointer", "r");
    if (pointer) REQUIRE(fscanf(pointer, "%d", &step) == 1 && !fclose(pointer));
    for (int part = 0; step && part < PART_COUNT; part++) REQUIRE(!access(format_part_path(step, part), R_OK));
    while (step < atoi(argv[2])) {
        for (int index = 0; index < 30; index++) advance_model();
        step++;
        if (rank) continue;
        write_number("history", "a", step);
        for (int part = 0; part < PART_COUNT; part++) {
            write_number(format_part_path(step, part), "w", step);
            if (step == 6 && part == 0) write_number("blocker", "a", step);
        }
        write_number("pointer.new", "w", step);
        REQUIRE(!rename("pointer.new", "pointer"));
        for (int part = 0; part < PART_COUNT; part++) unlink(format_part_path(step - 1, part));
    }
    return finalize_model();
}
