/* Usage: model PLUGIN crossing|balanced */
#include <assert.h>
#include <dlfcn.h>
#include <respare.h>
#include <stdio.h>
#include <string.h>

static int call_function(void *plugin, const char *name) { return ((int (*)(void))dlsym(plugin, name))(); }

int main(int argc, char **argv) {
    uint64_t step = 0;
    int sum = 0, is_crossing = !strcmp(argv[2], "crossing");
    assert(respare_init() == 0 && respare_restore(&step) == 0);
    void *plugin = dlopen(argv[1], RTLD_LAZY);
    assert(plugin && !dlerror() && dlclose(plugin) == 0 && !dlopen(argv[1], RTLD_LAZY | RTLD_NOLOAD));
    assert((plugin = dlopen(argv[1], RTLD_LAZY)));
    int rank = call_function(plugin, "initialize_mpi");
    for (; step < 20; step++) {
        if (is_crossing && rank == 0) call_function(plugin, "send_message");
        assert(respare_checkpoint(step) == 0);
        if (!is_crossing && rank == 0) call_function(plugin, "send_message");
        if (rank == 1) sum += call_function(plugin, "receive_message");
        call_function(plugin, "synchronize_ranks");
    }
    if (rank == 1) printf("%d\n", sum);
    return call_function(plugin, "finalize_mpi") || respare_finalize();
}
