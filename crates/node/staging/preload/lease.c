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
static _Atomic bool is_lease_absent;

/* The runtime of images and libraries such as libfaketime replace glibc's clocks. */
static uint64_t read_host_clock(void) {
    struct timespec time = {0};
    call_unstaged(SYS_clock_gettime, CLOCK_REALTIME_COARSE, &time);
    return time.tv_sec * UINT64_C(1000000000) + time.tv_nsec;
}

/* Blocks until the agent has a valid lease. Returns false if it cannot be asked. */
static bool request_lease(void) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    if (strlen(get_socket_name()) + sizeof SOCKET_SUFFIX >= sizeof address.sun_path) return false;
    char *end = stpcpy(stpcpy(address.sun_path + 1, get_socket_name()), SOCKET_SUFFIX);
    int connection = call_unstaged(SYS_socket, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (connection < 0) return false;
    bool is_connected = TEMP_FAILURE_RETRY(call_unstaged(SYS_connect, connection, &address, end - (char *)&address)) == 0;
    if (!is_connected && errno == ECONNREFUSED && !deadline) is_lease_absent = true;
    uint64_t times[2];
    bool is_granted = is_connected && TEMP_FAILURE_RETRY(call_unstaged(SYS_read, connection, times, sizeof times)) == sizeof times;
    call_unstaged(SYS_close, connection);
    if (!is_granted) return false;
    granted_at = times[0];
    deadline = times[1];
    return true;
}

static bool is_lease_valid(void) {
    uint64_t start = granted_at, end = deadline, now = read_host_clock();
    return start <= now && now < end;
}

void wait_for_lease(void) {
    if (is_lease_absent || !has_agent()) return;
    int saved_errno = errno;
    /* No image may hold the connection. */
    respare_staging_call_count++;
    while (!is_lease_valid() && request_lease()) {}
    respare_staging_call_count--;
    errno = saved_errno;
}
