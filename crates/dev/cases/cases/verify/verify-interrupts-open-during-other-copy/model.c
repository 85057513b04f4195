#include <glob.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "unmodified.h"

static void handle_signal(int signal_number) { (void)signal_number; }

static pid_t start_writer(const char *path) {
    pid_t child = fork();
    if (child == 0) {
        REQUIRE(open(path, O_WRONLY | O_CREAT, 0666) >= 0);
        _exit(0);
    }
    return child;
}

/* Returns whether `process` sleeps in the call, whose notification the supervisor may not have received yet. */
static int is_in_open(pid_t process) {
    char path[64], text[16] = "";
    sprintf(path, "/proc/%d/syscall", process);
    int descriptor = open(path, O_RDONLY);
    REQUIRE(read(descriptor, text, 4) >= 0 && close(descriptor) == 0);
    return atoi(text) == SYS_openat;
}

/* Returns whether the thread that receives notifications has none left. Without such a thread, none is received. */
static int is_supervisor_idle(void) {
    glob_t paths;
    int is_idle = 1;
    REQUIRE(glob("/proc/[0-9]*/task/*/stat", 0, NULL, &paths) == 0);
    for (size_t index = 0; index < paths.gl_pathc; index++) {
        char text[64] = "";
        int descriptor = open(paths.gl_pathv[index], O_RDONLY);
        if (read(descriptor, text, sizeof text - 1) > 0 && strstr(text, "(notifications) ") && !strstr(text, ") S")) is_idle = 0;
        close(descriptor);
    }
    globfree(&paths);
    return is_idle;
}

static void interrupt_waiting_open(const char *leased_path) {
    int first_status, second_status, descriptor = open(leased_path, O_RDONLY);
    REQUIRE(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle_signal}, NULL) == 0);
    signal(SIGIO, SIG_IGN);
    REQUIRE(fcntl(descriptor, F_SETLEASE, F_WRLCK) == 0);
    pid_t first = start_writer(leased_path);
    while (fcntl(descriptor, F_GETLEASE) == F_WRLCK) usleep(1000);
    pid_t second = start_writer("log");
    while (waitpid(second, &second_status, WNOHANG) == 0) {
        if (!is_in_open(second) || !is_supervisor_idle()) continue;
        if (!getenv("CONTROL")) kill(second, SIGUSR1);
        REQUIRE(fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0 && waitpid(second, &second_status, 0) == second);
        break;
    }
    fcntl(descriptor, F_SETLEASE, F_UNLCK);
    REQUIRE(close(descriptor) == 0 && waitpid(first, &first_status, 0) == first && (first_status | second_status) == 0);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    if (rank == 0) interrupt_waiting_open(argv[1]);
    for (int step = 0; step < 100; step++) advance_model();
    return finalize_model();
}
