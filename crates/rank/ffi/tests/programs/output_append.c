/* Appends a line to the output argv[1] and to stdout, then exits with the status argv[2]. */
#include "output_common.h"

int main(int argument_count, char **arguments) {
    char path[RESPARE_MAX_PATH];
    CHECK(argument_count == 3 && start_rank() == 0 && respare_checkpoint(0) >= 0);
    CHECK(respare_get_output_path(arguments[1], RESPARE_OUTPUT_APPEND, path, sizeof path) >= 0);
    write_text(path, "w", "line\n");
    write_text("relative", "a", "line\n");
    puts("line");
    return atoi(arguments[2]) ? atoi(arguments[2]) : respare_finalize();
}
