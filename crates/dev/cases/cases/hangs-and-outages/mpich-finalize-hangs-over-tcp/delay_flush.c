/* Rank 0 answers the other ranks' flushes before it sends its own, as a full or unconnected socket makes it do. */
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void *last_worker;

unsigned ucp_worker_progress(void *worker) {
    static unsigned (*next_function)(void *);
    if (!next_function) next_function = dlsym(RTLD_NEXT, __func__);
    return next_function(last_worker = worker);
}

void *ucp_ep_close_nb(void *endpoint, unsigned mode) {
    static int poll_count;
    for (; !strcmp(getenv("PMI_RANK"), "0") && poll_count < 300; poll_count++) ucp_worker_progress(last_worker), usleep(1000);
    return ((void *(*)(void *, unsigned))dlsym(RTLD_NEXT, __func__))(endpoint, mode);
}
