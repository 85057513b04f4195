/* Uses files that the job has written through functions whose calls inside glibc bypass a preloaded
 * library. It prints the same lines as in an ordinary directory. */
#define _GNU_SOURCE
#include <assert.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <ftw.h>
#include <glob.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static int entry_count, level_sum;

static int count_entry(const char *path, const struct stat *status, int kind, struct FTW *position) {
    entry_count += 1 + 100 * (kind == FTW_SL) + (path[position->base] == 'l') * status->st_nlink;
    level_sum += position->level;
    return 0;
}

static void wait_for_child(void) {
    int status;
    assert(wait(&status) > 0 && status == 0);
}

static void print_library_value(const char *path) {
    void *library = dlopen(path, RTLD_NOW);
    printf("%s: %d\n", path, library ? *(int *)dlsym(library, "value") : -1);
}

int main(void) {
    setbuf(stdout, NULL);
    print_library_value("./tree/libfirst.so");
    print_library_value("libsecond.so");
    print_library_value("libin_runpath.so");

    char *words[] = {"script", "spawned", NULL}, *no_variables[] = {NULL};
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, 1, "redirected", O_WRONLY | O_CREAT, 0644);
    assert(posix_spawn(NULL, "tree/script", &actions, NULL, words, no_variables) == 0);
    wait_for_child();
    assert(posix_spawnp(NULL, "script", NULL, NULL, words, environ) == 0);
    wait_for_child();
    if (vfork() == 0) _exit(execle("tree/script", "script", "listed", NULL, no_variables));
    wait_for_child();
    if (fork() == 0) _exit(execlp("script", "script", "searched", NULL));
    wait_for_child();
    clearenv();
    assert(system("tree/script cleared") == 0);

    glob_t matches;
    assert(glob("tre*/*", GLOB_MARK, NULL, &matches) == 0);
    for (size_t index = 0; index < matches.gl_pathc; index++) puts(matches.gl_pathv[index]);
    assert(nftw("tree/", count_entry, 4, FTW_PHYS) == 0);
    printf("%d %d\n", entry_count, level_sum);

    int input = open("input", O_RDONLY);
    assert(fchmod(input, 0640) == 0);
    return 0;
}
