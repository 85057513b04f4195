#include <fcntl.h>
#include <respare.h>
#include <unistd.h>

int main(void) {
    char path[RESPARE_MAX_PATH];
    if (respare_init() < 0 || respare_checkpoint(0) < 0) return 1;
    if (respare_get_output_path("field.bin", RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED, path, sizeof path)) return 1;
    int descriptor = open(path, O_WRONLY | O_CREAT, 0644);
    return write(descriptor, "1", 1) != 1 || close(descriptor) || respare_finalize() < 0;
}
