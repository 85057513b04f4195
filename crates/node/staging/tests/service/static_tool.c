/* With the argument "read", prints what each kind of lookup finds, from threads and children too. With "write", changes a file. */
#define _GNU_SOURCE
#include <assert.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static void *print_file(void *path) {
    char text[64] = "";
    struct stat status;
    int file = open(path, O_RDONLY);
    assert(read(file, text, sizeof text) > 0 && close(file) == 0 && stat(path, &status) == 0);
    printf("%s has %ld bytes: %s", (char *)path, status.st_size, text);
    return NULL;
}

static volatile sig_atomic_t has_signal;
static void record_signal(int number) { has_signal = number; }

int main(int argc, char **argv) {
    setbuf(stdout, NULL);
    if (strcmp(argv[1], "write") == 0) return unlink("input");
    if (strcmp(argv[1], "child") == 0) return print_file("../input") != NULL;
    char text[4096] = "";
    pthread_t thread;
    int status;
    print_file("input");
    assert(pthread_create(&thread, NULL, print_file, "link") == 0 && pthread_join(thread, NULL) == 0);
    assert(readlink("link", text, sizeof text) == 9 && access("tree/absent", F_OK) == -1 && errno == ENOENT);
    assert(scandir("tree", &(struct dirent **){0}, NULL, NULL) == 3);
    assert(faccessat(open("tree", O_RDONLY), "../input", R_OK, 0) == 0);
    signal(SIGUSR1, record_signal);
    assert(raise(SIGUSR1) == 0 && has_signal);
    assert(chdir("tree") == 0 && getcwd(text, sizeof text) && !strstr(text, ".respare"));
    print_file("file");
    pid_t child = fork();
    if (child == 0) raise(SIGSTOP), execl(argv[0], argv[0], "child", NULL), abort();
    assert(waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status) && kill(child, SIGCONT) == 0);
    assert(waitpid(child, &status, 0) == child && status == 0);
    assert(system("cat file") == 0);
}
