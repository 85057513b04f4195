#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/inotify.h>

int main(void) {
    int mount_id;
    printf("has_watch=%d\n", inotify_add_watch(inotify_init(), "result", IN_MODIFY) >= 0);
    /* The call fails in any case, since the handle has no room. */
    name_to_handle_at(AT_FDCWD, "result", &(struct file_handle){0}, &mount_id, 0);
    printf("is_missing=%d\n", errno == ENOENT);
}
