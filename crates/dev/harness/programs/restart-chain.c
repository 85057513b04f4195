/* An unmodified MPI program whose ranks write files in a fixed causal order; src/restart_chain
 * states the order and checks it.
 *
 *   restart-chain run|run-with-handlers CONTROL_DIRECTORY
 *   restart-chain verify      reads the restart that the pointer names, and changes nothing
 *
 * It runs until the file `finish`, `exit` or `abort` appears in CONTROL_DIRECTORY. */
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { CONTINUE, FINISH, EXIT, ABORT };
enum { CONTENT_BYTES = 70000, EXIT_STATUS = 42, ABORT_STATUS = 7, ERROR_STATUS = 99 };

static int rank, rank_count;
static volatile sig_atomic_t is_terminated, user_signal_count;

static void require_success(int is_success, const char *path) {
    if (is_success) return;
    fprintf(stderr, "restart-chain: rank %d cannot use %s: %s\n", rank, path, strerror(errno));
    exit(ERROR_STATUS);
}

/* The result is valid until the next call. */
static const char *format_path(const char *format, ...) {
    static char path[4096];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(path, sizeof path, format, arguments);
    va_end(arguments);
    return path;
}

static unsigned char get_content_byte(long step, int writer, long index) {
    return (unsigned char)((step * 31 + writer * 7 + index) % 251);
}

static FILE *open_file(const char *path, const char *mode) {
    FILE *file = fopen(path, mode);
    require_success(file != NULL, path);
    return file;
}

static void write_content(const char *path, long step, int writer) {
    static unsigned char content[CONTENT_BYTES];
    for (long index = 0; index < CONTENT_BYTES; index++)
        content[index] = get_content_byte(step, writer, index);
    FILE *file = open_file(path, "w");
    require_success(fwrite(content, sizeof content, 1, file) == 1 && fclose(file) == 0, path);
}

static void write_step(const char *path, long step) {
    FILE *file = open_file(path, "w");
    require_success(fprintf(file, "%ld\n", step) > 0 && fclose(file) == 0, path);
}

static void verify_restart(void) {
    long step = 0;
    FILE *pointer = fopen("pointer", "r");
    if (pointer != NULL) {
        require_success(fscanf(pointer, "%ld", &step) == 1, "pointer");
        const char *path = format_path("restart-%ld/rank-%d", step, rank);
        FILE *file = open_file(path, "r");
        for (long index = 0; index < CONTENT_BYTES; index++)
            require_success(fgetc(file) == get_content_byte(step, rank, index), path);
    }
    if (rank == 0) printf("verified %ld\n", step);
}

static void report_step(const char *control_directory, long step) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    const char *generation = getenv("RESPARE_GENERATION");
    const char *path = format_path("%s/steps", control_directory);
    int descriptor = open(path, O_WRONLY | O_APPEND | O_CREAT, 0666);
    require_success(descriptor >= 0, path);
    dprintf(descriptor, "%s %ld %ld.%09ld\n", generation ? generation : "0", step, (long)now.tv_sec,
            now.tv_nsec);
    close(descriptor);
}

static int agree_on_ending(const char *control_directory) {
    static const char *const names[] = {[FINISH] = "finish", [EXIT] = "exit", [ABORT] = "abort"};
    int ending = is_terminated ? FINISH : CONTINUE;
    for (int index = FINISH; rank == 0 && index <= ABORT; index++)
        if (access(format_path("%s/%s", control_directory, names[index]), F_OK) == 0) ending = index;
    MPI_Allreduce(MPI_IN_PLACE, &ending, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    return ending;
}

/* Each stage has another writer, so that the order spans nodes. */
static int is_writer(long step, int stage) { return (step + stage) % rank_count == rank; }

static void run_step(long step, FILE *log) {
    if (is_writer(step, 0)) {
        write_content(format_path("data-%ld", step), step, 0);
        require_success(mkdir(format_path("restart-%ld", step), 0777) == 0, "a new restart");
    }
    MPI_Barrier(MPI_COMM_WORLD);
    write_content(format_path("restart-%ld/rank-%d", step, rank), step, rank);
    fprintf(log, "%ld %d\n", step, (int)user_signal_count);
    require_success(fflush(log) == 0, "the log");
    MPI_Barrier(MPI_COMM_WORLD);
    if (is_writer(step, 1)) {
        write_step("pointer.new", step);
        require_success(rename("pointer.new", "pointer") == 0, "pointer");
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (is_writer(step, 2) && step > 1) {
        for (int writer = 0; writer < rank_count; writer++) {
            const char *path = format_path("restart-%ld/rank-%d", step - 1, writer);
            require_success(unlink(path) == 0, path);
        }
        require_success(rmdir(format_path("restart-%ld", step - 1)) == 0, "the old restart");
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (is_writer(step, 3)) fclose(open_file(format_path("ready-%ld", step), "w"));
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("step %ld\n", step);
    fflush(stdout);
}

static void run_steps(const char *control_directory) {
    FILE *log = open_file(format_path("log-%d", rank), "w");
    long step = 1;
    int ending;
    for (; (ending = agree_on_ending(control_directory)) == CONTINUE; step++) {
        if (rank == 0) report_step(control_directory, step);
        usleep(40000);
        run_step(step, log);
    }
    if (is_writer(step, 0)) {
        write_step("diagnostics", step - 1);
        if (ending == EXIT) exit(EXIT_STATUS);
        if (ending == ABORT) MPI_Abort(MPI_COMM_WORLD, ABORT_STATUS);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    fclose(log);
}

static void handle_signal(int number) {
    if (number == SIGTERM) is_terminated = 1;
    else user_signal_count++;
}

int main(int argument_count, char **arguments) {
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    if (strcmp(arguments[1], "run-with-handlers") == 0) {
        struct sigaction action = {.sa_handler = handle_signal, .sa_flags = SA_RESTART};
        sigaction(SIGTERM, &action, NULL);
        sigaction(SIGUSR1, &action, NULL);
    }
    if (argument_count == 3) run_steps(arguments[2]);
    else verify_restart();
    MPI_Finalize();
    return 0;
}
