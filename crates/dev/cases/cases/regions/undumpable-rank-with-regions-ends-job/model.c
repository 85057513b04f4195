#include "model.h"
#include <sys/prctl.h>
#include <sys/resource.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    struct rlimit limit;
    if (!getenv("CONTROL")) {
        REQUIRE(!prctl(PR_SET_DUMPABLE, 0) && prctl(PR_GET_DUMPABLE) == 0);
        REQUIRE(!getrlimit(RLIMIT_CORE, &limit) && limit.rlim_cur == (limit.rlim_max > 0));
    }
    for (restore_model(); step < 80; step++) {
        checkpoint_model();
        advance_model();
        FILE *file = fopen(step < 79 ? "progress" : "result", "w");
        REQUIRE(file && fprintf(file, "%.17g\n", value) > 0 && !fclose(file));
    }
    return finalize_model();
}
