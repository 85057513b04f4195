/* MPICH reports success for a transfer that UCX has failed, so a receive returns without its data. Its completion
 * callbacks release the request, where this library crashes the rank, so that the job rolls back. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <link.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

/* The values of `ucs_status_t` that MPICH handles. */
enum { UCS_ERR_MESSAGE_TRUNCATED = -9, UCS_ERR_CANCELED = -16 };
/* If the peer has ended, its own failure must be reported first. That ends this rank within the delay. */
enum { CRASH_DELAY_SECONDS = 10 };

/* MPI_Finalize also releases the requests of its disconnections, whose errors lose no data. */
static _Atomic int is_disconnecting;

static void *find_ucx_function(const char *name) {
    void *function = dlsym(RTLD_NEXT, name);
    /* A library that was loaded with RTLD_LOCAL is not in the scope of RTLD_NEXT. */
    return function ? function : dlsym(dlopen("libucp.so.0", RTLD_LAZY | RTLD_NOLOAD), name);
}

/* Open MPI and libfabric handle the errors themselves. Intel MPI does not link UCX. */
static int is_mpich_over_ucx(void) {
    struct link_map *object;
    dlinfo(dlopen(NULL, RTLD_LAZY), RTLD_DI_LINKMAP, &object);
    for (; object; object = object->l_next) {
        Dl_info definition;
        void *function = dlsym(dlopen(object->l_name, RTLD_LAZY | RTLD_NOLOAD), "PMPI_Comm_size");
        if (!function || !dladdr(function, &definition)) continue;
        void *library = dlopen(definition.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
        return dlsym(library, "ucp_request_check_status") && !dlsym(library, "ompi_mpi_comm_world");
    }
    /* A static MPI exports nothing. */
    return 1;
}

void *ucp_disconnect_nb(void *endpoint) {
    is_disconnecting = 1;
    return ((void *(*)(void *))find_ucx_function(__func__))(endpoint);
}

void ucp_request_release(void *request) {
    static void (*_Atomic next_function)(void *);
    static int8_t (*_Atomic check_status)(void *);
    if (!next_function) next_function = find_ucx_function(__func__);
    if (!check_status) check_status = find_ucx_function("ucp_request_check_status");
    int status = check_status(request);
    int has_failed = status < 0 && status != UCS_ERR_MESSAGE_TRUNCATED && status != UCS_ERR_CANCELED;
    if (has_failed && !is_disconnecting && is_mpich_over_ucx()) {
        struct timespec remaining = {.tv_sec = CRASH_DELAY_SECONDS};
        while (nanosleep(&remaining, &remaining)) {}
        dprintf(2, "respare: a transfer failed with UCX status %d, which MPICH ignores\n", status);
        signal(SIGABRT, SIG_DFL);
        abort();
    }
    next_function(request);
}
