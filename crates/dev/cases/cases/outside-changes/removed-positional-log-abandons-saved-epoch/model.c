/* Continues from the step in `restart`, extends timing.log without O_APPEND, and replaces `restart`.
 * `reopened` opens the log for each line, as Fortran's position="append" does, and `held` keeps it open.
 * `completed` closes it after the gate, and `overwritten` also changes its first byte: that may be a restart file. */
#include "unmodified.h"

static void write_number(const char *path, const char *mode, int number) {
    FILE *file = fopen(path, mode);
    REQUIRE(file && fprintf(file, "%d\n", number) > 0 && !fclose(file));
}

static FILE *extend_log(FILE *log) {
    if (!log) log = fopen("timing.log", "r+");
    REQUIRE(log && !fseek(log, 0, SEEK_END) && fputs("line\n", log) >= 0 && !fflush(log));
    return log;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int step;
    FILE *file = fopen("restart", "r");
    REQUIRE(file && fscanf(file, "%d", &step) == 1 && !fclose(file));
    printf("first_step=%d\n", step);
    if (is_variant("")) return MPI_Finalize();
    FILE *log = extend_log(NULL);
    if (is_variant("reopened") || is_variant("overwritten")) fclose(log), log = NULL;
    advance_model(), advance_model();
    write_number("blocker", "a", step);
    log = extend_log(log);
    if (is_variant("overwritten")) REQUIRE(pwrite(fileno(log), "2", 1, 0) == 1);
    if (!is_variant("held")) REQUIRE(!fclose(log));
    write_number("restart.new", "w", step + 50);
    REQUIRE(!rename("restart.new", "restart"));
    for (;;) advance_model();
}
