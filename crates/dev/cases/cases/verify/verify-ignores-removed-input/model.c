/* `count` passes from step to step and is not registered. After a restore, the program therefore removes the wrong input,
 * or creates another empty directory. The variant "file" writes that number to a file instead. */
#include "model.h"

int main(int argc, char **argv) {
    int count = 0;
    initialize_model(argc, argv);
    restore_model();
    for (; step < STEP_COUNT; step++) {
        checkpoint_model();
        advance_model();
        count++;
    }
    int is_right = count == STEP_COUNT;
    if (is_variant("removal")) REQUIRE(!unlink(is_right ? "old-restart" : "last-restart"));
    if (is_variant("directory")) REQUIRE(!mkdir(is_right ? "complete" : "incomplete", 0777));
    if (is_variant("file")) REQUIRE(fprintf(fopen("result", "w"), "%d\n", is_right) > 0);
    return finalize_model();
}
