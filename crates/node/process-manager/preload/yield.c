/* Makes a rank yield its CPU when UCX has nothing to do. MPICH 4.0 has no setting for that, and on
 * an oversubscribed host each message would cost a time slice. Every host preloads the library,
 * because an image refers to it. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sched.h>
#include <stdlib.h>

static int must_yield;

__attribute__((constructor)) static void read_environment(void) { must_yield = !!getenv("RESPARE_OVERSUBSCRIBED"); }

unsigned ucp_worker_progress(void *worker) {
    static unsigned (*_Atomic next_function)(void *);
    if (!next_function) next_function = dlsym(RTLD_NEXT, __func__);
    /* A library that was loaded with RTLD_LOCAL is not in the scope of RTLD_NEXT. */
    if (!next_function) next_function = dlsym(dlopen("libucp.so.0", RTLD_LAZY | RTLD_NOLOAD), __func__);
    unsigned event_count = next_function(worker);
    if (event_count == 0 && must_yield) sched_yield();
    return event_count;
}
