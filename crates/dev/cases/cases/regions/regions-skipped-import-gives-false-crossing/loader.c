/* Usage: loader PLUGIN LIBRESPARE */
#include <assert.h>
#include <dlfcn.h>

int main(int argc, char **argv) {
    void *plugin = dlopen(argv[1], RTLD_LAZY);
    assert(plugin && dlopen(argv[2], RTLD_NOW | RTLD_GLOBAL));
    return ((int (*)(void))dlsym(plugin, "run_model"))();
}
