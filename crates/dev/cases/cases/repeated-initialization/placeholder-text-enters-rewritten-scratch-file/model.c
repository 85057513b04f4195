/* Steps 10 and 30 each overwrite all of a scratch file without O_TRUNC, as a Fortran stream does, and copy it to the output. */
#include "model.h"

int main(int argc, char **argv) {
    char path[4096];
    initialize_model(argc, argv);
    snprintf(path, sizeof path, "%s/scratch", getenv("TMPDIR"));
    for (restore_model(); step < 40; step++) {
        checkpoint_model();
        advance_model();
        if (step % 20 != 10) continue;
        int descriptor = open(path, O_RDWR | O_CREAT, 0666);
        REQUIRE(dprintf(descriptor, "step %lu\n", step) > 0 && !close(descriptor));
        REQUIRE(!system("cat \"$TMPDIR/scratch\" >> result"));
    }
    return finalize_model();
}
