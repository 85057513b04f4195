/* Writes its environment to the file argv[1]/RANK. Under respare it then takes checkpoints until it is stopped. */
#include <respare.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv, char **variables) {
    char path[4096], temporary_path[4096];
    snprintf(path, sizeof path, "%s/%s", argv[1], getenv("SLURM_PROCID"));
    snprintf(temporary_path, sizeof temporary_path, "%s/.%d", argv[1], getpid());
    FILE *file = fopen(temporary_path, "w");
    if (!file) return 1;
    for (; *variables; variables++) fprintf(file, "%s%c", *variables, 0);
    const char *task_pid = getenv("SLURM_TASK_PID");
    fprintf(file, "has_own_task_pid=%d%c", task_pid && atoi(task_pid) == getpid(), 0);
    if (fclose(file) || rename(temporary_path, path)) return 1;
    if (!getenv("RESPARE_RANK")) return 0;

    uint64_t step = 0;
    if (respare_init() < 0 || respare_protect("argc", &argc, sizeof argc) < 0 || respare_restore(&step) < 0) return 1;
    for (; respare_checkpoint(step) >= 0; step++) {
        if (respare_is_stop_requested() > 0) return respare_finalize() < 0;
        usleep(10000);
    }
    return 1;
}
