/* I/O patterns in C: each way to write with each life cycle of a file in each location, and each
 * way to read with each source. */
#include "patterns.h"

#include <aio.h>
#include <dirent.h>
#include <glob.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <wchar.h>
#include <zlib.h>

#define COUNT(array) (int)(sizeof(array) / sizeof *(array))

enum { WRITE, PWRITE, WRITEV, APPEND, AIO, MMAP, STDIO, LINE_BUFFERED, WIDE, GZIP, WRITER_COUNT };
static const char *writer_names[] = {"write", "pwrite", "writev",        "append", "aio",
                                     "mmap",  "stdio",  "line_buffered", "wide",   "gzip"};
enum { RELATIVE, SUBDIRECTORY, ABSOLUTE, TEMPORARY, LOCATION_COUNT };
static const char *location_names[] = {"relative", "subdirectory", "absolute", "temporary"};

struct writer {
    int kind, file;
    off_t offset;
    char *mapping;
    FILE *stream;
    gzFile compressor;
};

static const char *get_path(const char *suffix) {
    switch (current->choices[1]) {
    case SUBDIRECTORY: return format_text("%s/../%s/data%s", current->name, current->name, suffix);
    case ABSOLUTE: return format_text("%s/%s%s", launch_directory, current->name, suffix);
    case TEMPORARY: return get_temporary_path(suffix);
    default: return format_text("%s%s", current->name, suffix);
    }
}

/* `flags` is O_TRUNC, O_EXCL, or 0 to continue at the end. */
static struct writer open_writer(const char *path, int flags) {
    struct writer writer = {.kind = current->choices[0]};
    int access = writer.kind == MMAP ? O_RDWR : O_WRONLY | (writer.kind == APPEND ? O_APPEND : 0);
    if (writer.kind >= STDIO && writer.kind <= WIDE) {
        CHECK((writer.stream = fopen(path, flags == O_TRUNC ? "w" : flags ? "wx" : "a")));
        writer.file = fileno(writer.stream);
        if (writer.kind == LINE_BUFFERED) setlinebuf(writer.stream);
        return writer;
    }
    writer.file = open_file(path, access | O_CREAT | flags);
    writer.offset = lseek(writer.file, 0, SEEK_END);
    if (writer.kind == GZIP) CHECK((writer.compressor = gzdopen(writer.file, "w")));
    if (writer.kind == MMAP) {
        writer.mapping = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, writer.file, 0);
        CHECK(writer.mapping != MAP_FAILED);
    }
    return writer;
}

static void write_line(struct writer *writer) {
    char *line = (char *)create_line();
    struct iovec parts[] = {{line, 3}, {line + 3, LINE_BYTES - 3}};
    struct aiocb request = {.aio_fildes = writer->file, .aio_offset = writer->offset,
                            .aio_buf = line, .aio_nbytes = LINE_BYTES};
    const struct aiocb *requests[] = {&request};
    switch (writer->kind) {
    case WRITE: case APPEND: write_text(writer->file, line); break;
    case PWRITE: CHECK(pwrite(writer->file, line, LINE_BYTES, writer->offset) == LINE_BYTES); break;
    case WRITEV: CHECK(writev(writer->file, parts, 2) == LINE_BYTES); break;
    case AIO:
        CHECK(!aio_write(&request) && !aio_suspend(requests, 1, NULL));
        CHECK(aio_return(&request) == LINE_BYTES);
        break;
    case MMAP:
        CHECK(!ftruncate(writer->file, writer->offset + LINE_BYTES));
        memcpy(writer->mapping + writer->offset, line, LINE_BYTES);
        break;
    case WIDE: CHECK(fwprintf(writer->stream, L"%s", line) == LINE_BYTES); break;
    case GZIP: CHECK(gzputs(writer->compressor, line) == LINE_BYTES); break;
    default: CHECK(fputs(line, writer->stream) >= 0);
    }
    writer->offset += LINE_BYTES;
}

static void close_writer(struct writer *writer) {
    if (writer->mapping) CHECK(!munmap(writer->mapping, 8192));
    if (writer->compressor) CHECK(gzclose(writer->compressor) == Z_OK);
    else CHECK(writer->stream ? !fclose(writer->stream) : !close(writer->file));
}

static void write_once(const char *path, int flags) {
    struct writer writer = open_writer(path, flags);
    write_line(&writer);
    close_writer(&writer);
}

static void keep_open(void) {
    struct writer writer = open_writer(get_path(""), O_EXCL);
    FOR_EACH_STEP write_line(&writer);
    close_writer(&writer);
}

static void open_on_first_use(void) {
    struct writer writer = {0};
    FOR_EACH_STEP {
        if (STEP == 3) writer = open_writer(get_path(""), O_TRUNC);
        if (STEP >= 3) write_line(&writer);
    }
    close_writer(&writer);
}

static void append_in_each_step(void) { FOR_EACH_STEP write_once(get_path(""), STEP ? 0 : O_TRUNC); }

static void rewrite_in_each_step(void) {
    FOR_EACH_STEP {
        if (STEP) record_file(get_path(""));
        write_once(get_path(""), O_TRUNC);
    }
}

static void replace_by_rename(void) {
    FOR_EACH_STEP {
        struct writer writer = open_writer(get_path(".new"), O_TRUNC);
        write_line(&writer);
        wait_for_cut();
        close_writer(&writer);
        if (STEP++) record_file(get_path(""));
        CHECK(!rename(get_path(".new"), get_path("")));
    }
}

static void write_series(void) {
    struct writer writer = open_writer(get_path(""), O_TRUNC);
    FOR_EACH_STEP {
        if (STEP % 5 == 4) {
            close_writer(&writer);
            if (STEP > 4) record_file(get_path(format_text(".%d", STEP - 5)));
            writer = open_writer(get_path(format_text(".%d", STEP)), O_TRUNC);
        }
        write_line(&writer);
    }
    close_writer(&writer);
}

/* The file stays open for one more step under the name of its backup. */
static void rotate_backups(void) {
    struct writer writer = open_writer(get_path(""), O_TRUNC);
    FOR_EACH_STEP {
        write_line(&writer);
        if (STEP % 3 == 1) CHECK(!rename(get_path(""), get_path(".old")));
        if (STEP % 3 == 2) {
            close_writer(&writer);
            record_file(get_path(".old"));
            writer = open_writer(get_path(""), O_TRUNC);
        }
    }
    close_writer(&writer);
}

static void write_after_unlink(void) {
    struct writer writer = open_writer(get_path(""), O_EXCL);
    int reader = open_file(get_path(""), O_RDONLY);
    CHECK(!unlink(get_path("")));
    FOR_EACH_STEP write_line(&writer);
    close_writer(&writer);
    record_rest(reader);
    write_once(get_path(""), O_EXCL);
}

static void follow_own_output(void) {
    struct writer writer = open_writer(get_path(""), O_TRUNC);
    int reader = open_file(get_path(""), O_RDONLY);
    FOR_EACH_STEP {
        record_rest(reader);
        write_line(&writer);
    }
    close_writer(&writer);
}

static const struct { const char *name; void (*run)(void); } life_cycles[] = {
    {"held", keep_open},           {"late", open_on_first_use},
    {"appended", append_in_each_step}, {"rewritten", rewrite_in_each_step},
    {"replaced", replace_by_rename},   {"series", write_series},
    {"rotated", rotate_backups},       {"unlinked", write_after_unlink},
    {"followed", follow_own_output},
};

static void run_writer(void) {
    if (current->choices[1] == SUBDIRECTORY) CHECK(!mkdir(current->name, 0755));
    life_cycles[current->choices[2]].run();
    record_file(get_path(""));
}

enum { READ, PREAD, GETLINE, CYCLIC, REOPEN, PRIVATE_MAP, SHARED_MAP, GZREAD, READER_COUNT };
static const char *reader_names[] = {"read",   "pread",       "getline",    "cyclic",
                                     "reopen", "private_map", "shared_map", "gzread"};
enum { INPUT, WRITABLE_INPUT, OWN_OUTPUT, OWN_TEMPORARY, SOURCE_COUNT };
static const char *source_names[] = {"input", "writable_input", "own_output", "own_temporary"};

/* The test provides `input` and `parameters`, which have at least 1000 lines. */
static void run_reader(void) {
    int kind = current->choices[0], source = current->choices[1];
    const char *paths[] = {"input", "parameters", current->name, get_temporary_path("")};
    char *path = strdup(paths[source]), bytes[LINE_BYTES * 16], *line = NULL, *mapping = NULL;
    if (source >= OWN_OUTPUT) {
        FILE *stream = fopen(path, "w");
        for (int index = 0; index < 1000; index++) fputs(create_line(), stream);
        CHECK(!fclose(stream));
    }
    int file = open_file(path, source == WRITABLE_INPUT ? O_RDWR : O_RDONLY);
    FILE *stream = kind == GETLINE || kind == CYCLIC ? fdopen(file, "r") : NULL;
    gzFile decompressor = kind == GZREAD ? gzdopen(file, "r") : NULL;
    if (kind == PRIVATE_MAP || kind == SHARED_MAP) {
        mapping = mmap(NULL, 16384, PROT_READ, kind == SHARED_MAP ? MAP_SHARED : MAP_PRIVATE, file, 0);
        CHECK(mapping != MAP_FAILED);
        if (source != OWN_TEMPORARY) close(file);
    }
    FOR_EACH_STEP {
        size_t size = sizeof bytes, capacity = 0;
        if (kind == REOPEN) {
            file = (close(file), open_file(path, O_RDONLY));
            lseek(file, STEP * size, SEEK_SET);
        }
        if (kind == CYCLIC && STEP % 7 == 6) rewind(stream);
        if (mapping) memcpy(bytes, mapping + STEP * size, size);
        else if (decompressor) CHECK(gzread(decompressor, bytes, size) == (int)size);
        else if (kind == PREAD) CHECK(pread(file, bytes, size, STEP * size) == (ssize_t)size);
        else if (!stream) CHECK(read(file, bytes, size) == (ssize_t)size);
        for (int index = 0; stream && index < 16; index++) {
            CHECK(getline(&line, &capacity, stream) == LINE_BYTES);
            memcpy(bytes + index * LINE_BYTES, line, LINE_BYTES);
        }
        record_bytes(bytes, size);
    }
}

static void run_command(const char *command) { CHECK(system(command) == 0); }

static void run_shell_append(void) {
    FOR_EACH_STEP if (STEP % 4 == 0) run_command(format_text("echo %d >> shell_append", STEP));
}

static void run_shell_gzip(void) {
    FOR_EACH_STEP if (STEP % 4 == 1) {
        run_command(format_text("seq %d > shell_gzip.%d && gzip -n shell_gzip.%d", STEP, STEP, STEP));
    }
}

static void run_shell_temporary(void) {
    FOR_EACH_STEP if (STEP % 4 == 2) {
        run_command(format_text("echo %d >> %s", STEP, get_temporary_path("")));
        record_file(get_temporary_path(""));
    }
}

static void run_popen_writer(void) {
    FOR_EACH_STEP if (STEP % 4 == 3) {
        FILE *pipe = popen("gzip -n >> popen_writer.gz", "w");
        CHECK(pipe && fputs(create_line(), pipe) >= 0 && pclose(pipe) == 0);
    }
}

/* The child is a transient obstacle. */
static void run_child_across_a_step(void) {
    FOR_EACH_STEP if (STEP % 8 == 2) {
        FILE *pipe = popen("cat >> child_across_a_step", "w");
        CHECK(pipe && fputs(create_line(), pipe) >= 0 && !fflush(pipe));
        wait_for_cut();
        STEP++;
        CHECK(fputs(create_line(), pipe) >= 0 && pclose(pipe) == 0);
    }
}

static void run_fork_writer(void) {
    int file = open_file(current->name, O_WRONLY | O_CREAT), status;
    FOR_EACH_STEP {
        const char *line = create_line();
        pid_t child = STEP % 4 ? -1 : fork();
        if (child == 0) _exit(write(file, line, LINE_BYTES) != LINE_BYTES);
        CHECK(child < 0 || (waitpid(child, &status, 0) == child && status == 0));
        write_text(file, "parent\n");
    }
}

static void run_spawn_with_old_environment(void) {
    char *variables[1024] = {0};
    for (int index = 0; environ[index] && index < 1023; index++) variables[index] = strdup(environ[index]);
    FOR_EACH_STEP if (STEP % 4 == 0) {
        char *words[] = {"sh", "-c", (char *)format_text("echo %d >> %s", STEP, current->name), NULL};
        int child, status;
        CHECK(!posix_spawnp(&child, "sh", NULL, NULL, words, variables));
        CHECK(waitpid(child, &status, 0) == child && status == 0);
    }
}

static void run_run_counter(void) {
    FOR_EACH_STEP {
        FILE *stream = fopen(current->name, STEP ? "r+" : "w+");
        int count = 0;
        CHECK(stream && fscanf(stream, "%d", &count) == (STEP ? 1 : EOF) && count == STEP);
        rewind(stream);
        CHECK(fprintf(stream, "%d\n", count + 1) > 0 && !fclose(stream));
    }
}

static void run_header_update(void) {
    FILE *stream = fopen(current->name, "w+");
    FOR_EACH_STEP {
        rewind(stream);
        fprintf(stream, "%4d records\n", STEP + 1);
        fseek(stream, 0, SEEK_END);
        fputs(create_line(), stream);
        RECORD(ftell(stream));
    }
    CHECK(!fclose(stream));
}

static void run_truncation(void) {
    int file = open_file(current->name, O_RDWR | O_CREAT);
    struct stat status;
    FOR_EACH_STEP {
        write_text(file, create_line());
        if (STEP % 5 == 0) CHECK(!ftruncate(file, STEP * 7));
        CHECK(!fstat(file, &status));
        RECORD(status.st_size);
    }
}

static void run_sparse_file(void) {
    int file = open_file(current->name, O_WRONLY | O_CREAT);
    FOR_EACH_STEP CHECK(pwrite(file, create_line(), LINE_BYTES, (STEP * 37 % 48) << 14) > 0);
}

static void run_changed_input(void) {
    int file = open_file("changed-input", O_RDWR);
    FOR_EACH_STEP {
        char line[LINE_BYTES];
        CHECK(read(file, line, LINE_BYTES) == LINE_BYTES);
        record_bytes(line, LINE_BYTES);
        write_text(file, create_line());
    }
}

static void run_file_modes(void) {
    int file = open(current->name, O_WRONLY | O_CREAT, 0400);
    struct stat status;
    CHECK(!close(creat("file_modes.closed", 0755)));
    FOR_EACH_STEP {
        write_text(file, create_line());
        CHECK(!stat("file_modes.closed", &status));
        RECORD(STEP ? status.st_mode : 0);
        CHECK(!chmod("file_modes.closed", 0400 + STEP % 8 * 010));
        CHECK(!fstat(file, &status) && (status.st_mode & 0777) == 0400);
    }
}

static void toggle_marker(const char *name) {
    char *path = strdup(name);
    FOR_EACH_STEP {
        CHECK((access(path, F_OK) == 0) == STEP % 2);
        CHECK(STEP % 2 ? !unlink(path) : !close(open_file(path, O_WRONLY | O_CREAT | O_EXCL)));
    }
}

static void run_marker_file(void) { toggle_marker(current->name); }
static void run_temporary_marker_file(void) { toggle_marker(get_temporary_path("")); }

static void run_keep_last_files(void) {
    CHECK(!mkdir(current->name, 0755));
    FOR_EACH_STEP {
        glob_t matches;
        close(open_file(format_text("%s/%02d", current->name, STEP), O_WRONLY | O_CREAT));
        CHECK(!glob("keep_last_files/*", 0, NULL, &matches));
        RECORD(matches.gl_pathc);
        if (matches.gl_pathc > 3) CHECK(!unlink(matches.gl_pathv[0]));
        globfree(&matches);
    }
}

static void run_directory_descriptor(void) {
    CHECK(!mkdir(current->name, 0755));
    int directory = open_file(current->name, O_RDONLY | O_DIRECTORY);
    FOR_EACH_STEP {
        int file = openat(directory, "log", O_WRONLY | O_CREAT | O_APPEND, 0644);
        write_text(file, create_line());
        close(file);
    }
}

static void run_directory_listing(void) {
    CHECK(!mkdir(current->name, 0755));
    for (int index = 0; index < STEP_COUNT - 2; index++)
        close(open_file(format_text("%s/%d", current->name, index), O_WRONLY | O_CREAT));
    DIR *directory = opendir(current->name);
    int sum = 0;
    FOR_EACH_STEP {
        struct dirent *entry = readdir(directory);
        CHECK(entry);
        sum += atoi(entry->d_name);
    }
    CHECK(!readdir(directory) && sum == (STEP_COUNT - 2) * (STEP_COUNT - 3) / 2);
}

static void run_temporary_directory(void) {
    char *directory = mkdtemp(strdup(get_temporary_path("XXXXXX")));
    FOR_EACH_STEP {
        const char *path = format_text("%s/%d", directory, STEP / 2);
        if (STEP % 2) {
            record_file(path);
            CHECK(!unlink(path));
        } else {
            int file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
            write_text(file, create_line());
            close(file);
        }
    }
}

static void run_name_with_process_id(void) {
    FOR_EACH_STEP {
        const char *path = format_text("%s.%d", current->name, getpid());
        int file = open_file(path, O_WRONLY | O_CREAT | O_APPEND);
        write_text(file, create_line());
        close(file);
    }
    CHECK(!rename(format_text("%s.%d", current->name, getpid()), current->name));
}

static void use_scratch_file(int file) {
    CHECK(file >= 0);
    FOR_EACH_STEP {
        write_text(file, create_line());
        if (STEP % 4 == 3) lseek(file, 0, SEEK_SET), record_rest(file);
    }
}

static void run_tmpfile(void) { use_scratch_file(fileno(tmpfile())); }
static void run_mkstemp(void) { use_scratch_file(mkstemp(strdup(get_temporary_path("XXXXXX")))); }
static void run_anonymous_file(void) { use_scratch_file(open(".", O_TMPFILE | O_RDWR, 0600)); }
static void run_memory_file(void) { use_scratch_file(memfd_create("scratch", 0)); }

static void run_stdin_lines(void) {
    char line[64];
    FOR_EACH_STEP for (int index = 0; index < 16; index++) {
        CHECK(fgets(line, sizeof line, stdin));
        record_bytes(line, strlen(line));
    }
}

static void run_stdout_lines(void) { FOR_EACH_STEP printf("stdout_lines %s", create_line()); }

static void run_stdout_device(void) {
    int file = open_file("/dev/stdout", O_WRONLY);
    FOR_EACH_STEP write_text(file, format_text("stdout_device %s", create_line()));
}

int main(int argc, char **argv) {
    /* The first pattern runs on rank 0, which has stdin. */
    ADD_PATTERN(stdin_lines);
    for (int writer = 0; writer < WRITER_COUNT; writer++)
        for (int cycle = 0; cycle < COUNT(life_cycles); cycle++)
            for (int location = 0; location < LOCATION_COUNT; location++) {
                if (location % TEMPORARY && writer != WRITE && writer != STDIO) continue;
                const char *name = format_text("%s-%s-%s", writer_names[writer],
                                               life_cycles[cycle].name, location_names[location]);
                add_pattern(name, run_writer, writer, location, cycle);
            }
    for (int reader = 0; reader < READER_COUNT; reader++)
        for (int source = 0; source < SOURCE_COUNT; source++) {
            const char *name = format_text("%s-%s", reader_names[reader], source_names[source]);
            add_pattern(name, run_reader, reader, source, 0);
        }
    ADD_PATTERN(shell_append), ADD_PATTERN(shell_gzip), ADD_PATTERN(shell_temporary);
    ADD_PATTERN(popen_writer), ADD_PATTERN(child_across_a_step), ADD_PATTERN(fork_writer);
    ADD_PATTERN(spawn_with_old_environment), ADD_PATTERN(run_counter), ADD_PATTERN(header_update);
    ADD_PATTERN(truncation), ADD_PATTERN(sparse_file), ADD_PATTERN(changed_input);
    ADD_PATTERN(file_modes), ADD_PATTERN(marker_file), ADD_PATTERN(temporary_marker_file);
    ADD_PATTERN(keep_last_files), ADD_PATTERN(directory_descriptor), ADD_PATTERN(directory_listing);
    ADD_PATTERN(temporary_directory), ADD_PATTERN(name_with_process_id), ADD_PATTERN(tmpfile);
    ADD_PATTERN(mkstemp), ADD_PATTERN(anonymous_file), ADD_PATTERN(memory_file);
    ADD_PATTERN(stdout_lines), ADD_PATTERN(stdout_device);
    return run_patterns(argc, argv);
}
