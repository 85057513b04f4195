/* Arguments: the variant, the directory of the libraries, their number, and the log. */
#include <dlfcn.h>

#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int descriptor = is_variant("open-first") ? open(argv[4], O_WRONLY | O_APPEND) : -1;
    void *library = NULL;
    for (int index = 0; index < atoi(argv[3]); index++) {
        char path[4096];
        snprintf(path, sizeof path, "%s/%d.so", argv[2], index);
        REQUIRE((library = dlopen(path, RTLD_NOW)));
    }
    if (descriptor < 0) descriptor = open(argv[4], O_WRONLY | O_APPEND);
    long (*write_inline)(long, const char *, long) = dlsym(library, "write_inline");
    REQUIRE(write(descriptor, "libc\n", 5) == 5 && write_inline(descriptor, "inline\n", 7) == 7);
    advance_model();
    return finalize_model();
}
