/* Checks that each misuse of the API is an error with a message, and leaves the session usable. */
#include "check.h"

#define USAGE RESPARE_ERROR_USAGE

int main(void) {
    char path[RESPARE_MAX_PATH], byte = 0;
    uint64_t step = 7;
    size_t size = 7;
    CHECK(strcmp(respare_get_error_message(), "") == 0);
    CHECK_ERROR(respare_checkpoint(0), USAGE, "respare_checkpoint: call respare_init first");
    CHECK_ERROR(respare_finalize(), USAGE, "call respare_init first");
    CHECK(respare_init() == 0);
    CHECK_ERROR(respare_init(), USAGE, "once per process");
    CHECK(respare_get_rank() == 0 && respare_get_rank_count() == 1);

    CHECK_ERROR(respare_protect(NULL, &byte, 1), USAGE, "name is a null pointer");
    CHECK_ERROR(respare_protect("", &byte, 1), USAGE, "name is empty");
    CHECK_ERROR(respare_protect("\xff", &byte, 1), USAGE, "UTF-8");
    CHECK_ERROR(respare_protect("null", NULL, 8), USAGE, "\"null\"");
    CHECK_ERROR(respare_protect("negative", &byte, (size_t)-8), USAGE, "\"negative\"");
    CHECK_ERROR(respare_get_saved_size("byte", NULL), USAGE, "size is a null pointer");
    CHECK_ERROR(respare_get_restored_step(NULL), USAGE, "step is a null pointer");
    CHECK_ERROR(respare_restore(NULL), USAGE, "step is a null pointer");
    CHECK_ERROR(respare_get_restart_read_directory(NULL, 9), USAGE, "path is a null pointer");
    CHECK_ERROR(respare_get_restart_write_directory(path, sizeof path), USAGE, "no checkpoint");
    CHECK_ERROR(respare_complete_checkpoint(1), USAGE, "no checkpoint");
    CHECK_ERROR(respare_add_flush_function(NULL), USAGE, "function is a null pointer");

    CHECK(respare_protect("empty", NULL, 0) == 0 && respare_protect("byte", &byte, 1) == 0);
    CHECK(respare_get_saved_size("byte", &size) == 0 && size == 7);
    CHECK(respare_get_restored_step(&step) == 0 && respare_restore(&step) == 0 && step == 7);
    CHECK(respare_get_restart_read_directory(path, sizeof path) == 0);
    CHECK(respare_checkpoint(0) == 0 && respare_is_stop_requested() == 0);
    CHECK_ERROR(respare_begin_checkpoint(1), USAGE, "both called");

    const int both_modes = RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_APPEND;
    CHECK_ERROR(respare_get_output_path("a", both_modes, path, sizeof path), USAGE, "mode is 3");
    CHECK_ERROR(respare_get_output_path("a", RESPARE_OUTPUT_CREATE, NULL, 9), USAGE, "null");
    CHECK_ERROR(respare_get_output_path("a", RESPARE_OUTPUT_CREATE, path, 0), USAGE, "needs");
    CHECK(respare_get_output_path("../a", RESPARE_OUTPUT_CREATE, path, sizeof path) == USAGE);
    CHECK(respare_get_output_path("a", RESPARE_OUTPUT_CREATE, path, sizeof path) == 0);

    CHECK(respare_finalize() == 0);
    CHECK_ERROR(respare_checkpoint(1), USAGE, "already been called");
    puts("passed");
    return 0;
}
