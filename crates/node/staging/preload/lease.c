/* Delays changes of files while the agent's lease has expired, since a successor of this rank may then
 * use the same unprotected directory. The supervisor's src/lease.rs answers the requests. */
#include "forward.h"

#include <errno.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

#define SOCKET_SUFFIX "-lease"

/* The lease is valid between these times. A restored process can find an earlier clock. */
static _Atomic uint64_t granted_at, deadline;
/* The agents of a job without unprotected directories do not listen. */
static _Atomic enum { SERVICE_UNKNOWN, SERVICE_ABSENT, SERVICE_PRESENT } service_state;

/* The runtime of images and libraries such as libfaketime replace glibc's clocks. */
static uint64_t read_host_clock(void) {
    struct timespec time = {0};
    call_unstaged(SYS_clock_gettime, CLOCK_REALTIME_COARSE, &time);
    return time.tv_sec * UINT64_C(1000000000) + time.tv_nsec;
}

/* Connects to the agent, and with `waits` blocks until it has a valid lease. Returns false after an error. */
static bool request_lease(bool waits) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    if (!has_agent() || strlen(get_socket_name()) + sizeof SOCKET_SUFFIX >= sizeof address.sun_path) return false;
    char *end = stpcpy(stpcpy(address.sun_path + 1, get_socket_name()), SOCKET_SUFFIX);
    int saved_errno = errno;
    /* No image may hold the connection. */
    respare_staging_call_count++;
    int connection = call_unstaged(SYS_socket, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    bool is_connected = TEMP_FAILURE_RETRY(call_unstaged(SYS_connect, connection, &address, end - (char *)&address)) == 0;
    if (service_state == SERVICE_UNKNOWN && (is_connected || errno == ECONNREFUSED))
        service_state = is_connected ? SERVICE_PRESENT : SERVICE_ABSENT;
    uint64_t times[2];
    bool is_granted = is_connected && waits &&
                      TEMP_FAILURE_RETRY(call_unstaged(SYS_read, connection, times, sizeof times)) == sizeof times;
    call_unstaged(SYS_close, connection);
    respare_staging_call_count--;
    errno = saved_errno;
    if (!is_granted) return false;
    granted_at = times[0];
    deadline = times[1];
    return true;
}

static bool needs_renewal(void) {
    if (service_state == SERVICE_UNKNOWN) request_lease(false);
    if (service_state != SERVICE_PRESENT) return false;
    uint64_t start = granted_at, end = deadline, now = read_host_clock();
    return now < start || now >= end;
}

void wait_for_lease(void) {
    while (needs_renewal() && request_lease(true)) {}
}

/* Its buffer stays off the stack of a job without unprotected directories. */
__attribute__((noinline)) static bool is_unprotected_file(int descriptor) {
    char path[PATH_MAX];
    int saved_errno = errno;
    read_descriptor_path(descriptor, path);
    errno = saved_errno;
    return is_unprotected(path);
}

void wait_for_write_lease(int descriptor) {
    if (needs_renewal() && is_unprotected_file(descriptor)) wait_for_lease();
}
