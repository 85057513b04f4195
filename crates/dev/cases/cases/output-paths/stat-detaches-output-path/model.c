/* Calls stat on a name while its output path is in use, and then changes that file. */
#include "model.h"

#include <sys/mman.h>
#include <sys/stat.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    restore_model();
    for (; step < 20; step++) {
        checkpoint_model();
        char name[32], path[RESPARE_MAX_PATH];
        snprintf(name, sizeof name, "history.%d.%d", rank, (int)step);
        int mode = is_variant("mapping") ? RESPARE_OUTPUT_APPEND : RESPARE_OUTPUT_CREATE;
        REQUIRE(respare_get_output_path(name, mode, path, sizeof path) >= 0);
        int descriptor = open(path, O_RDWR | O_CREAT, 0644);
        REQUIRE(ftruncate(descriptor, 8) == 0);
        char *bytes = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
        memset(bytes, 'a', 8);
        if (!getenv("CONTROL")) (void)stat(name, &(struct stat){0});
        if (is_variant("mapping")) memset(bytes, 'b', 8);
        REQUIRE(munmap(bytes, 8) == 0 && close(descriptor) == 0);
        if (is_variant("unlink")) REQUIRE(unlink(path) == 0);
        if (is_variant("recreate")) REQUIRE(unlink(path) == 0 && close(creat(path, 0644)) == 0);
        if (is_variant("create_name")) REQUIRE(unlink(path) == 0 && close(creat(name, 0644)) == 0);
        if (is_variant("rename")) (void)rename(path, name);
        advance_model();
    }
    return finalize_model();
}
