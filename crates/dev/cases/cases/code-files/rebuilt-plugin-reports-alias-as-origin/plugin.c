#include <dlfcn.h>
#include <stdio.h>
#include <string.h>

/* Returns 1 if $ORIGIN leads to extension.so, plus 10 if dlinfo gives the directory of forcing.txt. */
int get_forcing(void) {
    static char path[4096];
    Dl_info info;
    void *extension = dlopen("$ORIGIN/extension.so", RTLD_NOW);
    dladdr(path, &info);
    dlinfo(dlopen(info.dli_fname, RTLD_NOW | RTLD_NOLOAD), RTLD_DI_ORIGIN, path);
    FILE *file = fopen(strcat(path, "/forcing.txt"), "r");
    return (extension != NULL) + 10 * (file && fclose(file) == 0);
}
