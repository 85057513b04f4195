/* What stable Rust cannot express. Each part only passes its arguments on. */
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stddef.h>

extern char **environ;
int execve(const char *path, char *const *words, char *const *variables);
int execvpe(const char *path, char *const *words, char *const *variables);
int vdprintf(int descriptor, const char *format, va_list arguments);
int __vdprintf_chk(int descriptor, int flag, const char *format, va_list arguments);

#define HIDDEN __attribute__((visibility("hidden")))

/* Without `std`, Rust has no thread-local variables. Those of `std` call the loader, which allocates. */
struct thread_state {
    unsigned staged_call_depth;
    int logged_descriptor;
    bool is_spawning;
};

HIDDEN struct thread_state *locate_thread_state(void) {
    static __thread struct thread_state state __attribute__((tls_model("initial-exec"))) = {.logged_descriptor = -1};
    return &state;
}

/* Rust has no arrays of variable length, and no other memory can be allocated after vfork. */
HIDDEN void call_with_stack_words(size_t word_count, void *context, void (*function)(void *context, void *words)) {
    size_t words[word_count + 1];
    function(context, words);
}

/* Rust has no weak symbols. Before glibc 2.34, these exist only with libpthread, as cancellation does. Unlike the
 * handlers of pthread_cleanup_push, theirs also run at a longjmp. */
__attribute__((weak)) void _pthread_cleanup_push(struct _pthread_cleanup_buffer *buffer, void (*handler)(void *), void *context);
__attribute__((weak)) void _pthread_cleanup_pop(struct _pthread_cleanup_buffer *buffer, int runs_handler);

HIDDEN void call_with_cleanup_handler(void (*function)(void *), void *context, void (*handler)(void *), void *handler_context) {
    struct _pthread_cleanup_buffer buffer;
    if (_pthread_cleanup_push) _pthread_cleanup_push(&buffer, handler, handler_context);
    function(context);
    if (_pthread_cleanup_push) _pthread_cleanup_pop(&buffer, 0);
}

/* Rust can neither read a return address nor guarantee a jump. The loader searches the RUNPATH of the object
 * that holds its return address, so the last call must compile to one. */
struct load_decision {
    void *handle, *(*next_function)(const char *path, int flags);
};
HIDDEN struct load_decision prepare_dlopen(const char *path, int flags, void *caller);

void *dlopen(const char *path, int flags) {
    struct load_decision decision = prepare_dlopen(path, flags, __builtin_return_address(0));
    return decision.next_function ? decision.next_function(path, flags) : decision.handle;
}

#ifdef __x86_64__
/* Rust has no indirect functions. The loader runs their resolvers before the constructors of all libraries. */
HIDDEN void start_filter(void);

static void skip_call(void) {}
static void (*resolve_filter_start(void))(void) { return start_filter(), skip_call; }
static void call_indirectly(void) __attribute__((ifunc("resolve_filter_start")));

HIDDEN void require_filter_start(void) { call_indirectly(); }
#endif

/* Rust cannot define a function with an unbounded number of arguments. */
#define DEFINE_EXEC_LIST(name, target, has_variables)                                              \
    int name(const char *path, const char *first, ...) {                                           \
        va_list list;                                                                              \
        size_t count = 1;                                                                          \
        va_start(list, first);                                                                     \
        for (const char *word = first; word; word = va_arg(list, char *)) count++;                 \
        va_end(list);                                                                              \
        char *words[count];                                                                        \
        va_start(list, first);                                                                     \
        for (size_t index = 0; index < count; index++)                                             \
            words[index] = index ? va_arg(list, char *) : (char *)first;                           \
        char **variables = has_variables ? va_arg(list, char **) : environ;                        \
        va_end(list);                                                                              \
        return target(path, words, variables);                                                     \
    }

DEFINE_EXEC_LIST(execl, execve, false)
DEFINE_EXEC_LIST(execle, execve, true)
DEFINE_EXEC_LIST(execlp, execvpe, false)

#define RETURN_WITH_ARGUMENT_LIST(call)                                                            \
    va_list arguments;                                                                             \
    va_start(arguments, format);                                                                   \
    int result = call;                                                                             \
    va_end(arguments);                                                                             \
    return result

int dprintf(int descriptor, const char *format, ...) {
    RETURN_WITH_ARGUMENT_LIST(vdprintf(descriptor, format, arguments));
}

int __dprintf_chk(int descriptor, int flag, const char *format, ...) {
    RETURN_WITH_ARGUMENT_LIST(__vdprintf_chk(descriptor, flag, format, arguments));
}
