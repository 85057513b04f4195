/* Tells librespare of each object that the loader initializes; see ffi/src/messages/late_objects.rs.
 *
 * No code can run after `dlopen`. But the `_init` function that crti.o gives every object calls
 * `__gmon_start__` if that is defined: after the relocation of all new objects and the constructors
 * of its dependencies, and before its own. An executable that is linked with -pg has its own.
 *
 * This is C because stable Rust cannot read a return address. */

void (*_Atomic respare_object_observer)(void *code_address);

void __gmon_start__(void) {
    void (*observer)(void *) = respare_object_observer;
    if (observer) observer(__builtin_return_address(0));
}
