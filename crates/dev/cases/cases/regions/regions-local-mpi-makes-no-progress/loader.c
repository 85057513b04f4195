/* Usage: loader PLUGIN. It does not link MPI. */
#include <assert.h>
#include <dlfcn.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    void *plugin = dlopen(argv[1], RTLD_NOW | (getenv("CONTROL") ? RTLD_GLOBAL : RTLD_LOCAL));
    assert(plugin);
    return ((int (*)(void))dlsym(plugin, "run_model"))();
}
