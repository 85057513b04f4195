/* Usage: model PLUGIN PLUGIN_COPY crossing|balanced. Only the plugins link MPI. The copy is loaded anew for each send. */
#include <assert.h>
#include <dlfcn.h>
#include <respare.h>
#include <stdio.h>
#include <string.h>

static int call_function(void *plugin, const char *name) { return ((int (*)(void))dlsym(plugin, name))(); }

static void send_from_plugin(const char *path) {
    void *plugin = dlopen(path, RTLD_LAZY);
    assert(plugin && call_function(plugin, "send_message") == 1 && dlclose(plugin) == 0);
}

int main(int argc, char **argv) {
    uint64_t step = 0;
    int sum = 0, is_crossing = !strcmp(argv[3], "crossing");
    assert(respare_init() == 0 && respare_restore(&step) == 0);
    void *plugin = dlopen(argv[1], RTLD_NOW);
    assert(plugin);
    int rank = call_function(plugin, "initialize_mpi");
    for (; step < 20; step++) {
        if (is_crossing) send_from_plugin(argv[2]);
        assert(respare_checkpoint(step) == 0);
        if (!is_crossing) send_from_plugin(argv[2]);
        sum += call_function(plugin, "receive_message");
    }
    if (rank == 1) printf("%d\n", sum);
    return call_function(plugin, "finalize_mpi") || respare_finalize();
}
