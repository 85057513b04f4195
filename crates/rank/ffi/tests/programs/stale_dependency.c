/* Replaces the dependency of a plugin, loads the plugin, and writes what it gets. After 10,000 steps
 * of 5 ms it ends without any exit handler. */
#include "output_common.h"

#include <dlfcn.h>
#include <signal.h>

int main(void) {
    long step = start_rank();
    CHECK(rename("new.so", "libvalue.so") == 0);
    int *value = dlsym(dlopen("./libplugin.so", RTLD_NOW), "value");
    write_text("result", "w", format("%d\n", *value));
    for (; step < 10000; step++) CHECK(respare_checkpoint(step) >= 0 && usleep(5000) == 0);
    return raise(SIGKILL);
}
