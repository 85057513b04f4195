/* Lists the launch directory while an output path is in use, and then changes that file. */
#include "model.h"

#include <dirent.h>
#include <sys/mman.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    restore_model();
    for (; step < 20; step++) {
        checkpoint_model();
        char name[32], path[RESPARE_MAX_PATH];
        snprintf(name, sizeof name, "history.%d.%d", rank, (int)step);
        int mode = is_variant("unlink") ? RESPARE_OUTPUT_CREATE : RESPARE_OUTPUT_APPEND;
        REQUIRE(respare_get_output_path(name, mode, path, sizeof path) >= 0);
        int descriptor = open(path, O_RDWR | O_CREAT, 0644);
        REQUIRE(ftruncate(descriptor, 8) == 0);
        char *bytes = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
        memset(bytes, 'a', 8);
        if (!getenv("CONTROL")) closedir(opendir("."));
        if (is_variant("mapping")) memset(bytes, 'b', 8);
        REQUIRE(munmap(bytes, 8) == 0 && close(descriptor) == 0);
        if (is_variant("unlink")) REQUIRE(unlink(path) == 0);
        advance_model();
    }
    return finalize_model();
}
