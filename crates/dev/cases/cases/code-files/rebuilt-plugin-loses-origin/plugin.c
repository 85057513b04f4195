#include <dlfcn.h>
#include <libgen.h>
#include <stdio.h>
#include <string.h>

/* Returns the number in forcing.txt beside this library, or the default 0. */
int get_forcing(void) {
    static char path[4096];
    Dl_info info;
    int forcing = 0;
    dladdr(path, &info);
    snprintf(path, sizeof path, "%s/forcing.txt", dirname(strdupa(info.dli_fname)));
    FILE *file = fopen(path, "r");
    return file && fscanf(file, "%d", &forcing) == 1 && !fclose(file) ? forcing : 0;
}
