/* The functions that the library for process images defines, or null pointers.
 * This is C because stable Rust has no weak references. src/image.rs has their types. */
__attribute__((weak)) void respare_convert_process_id(void), respare_convert_process_file(void),
    respare_is_image_rank(void), respare_call_execveat(void);

__attribute__((visibility("hidden"))) void (*const IMAGE_FUNCTIONS[])(void) = {
    respare_convert_process_id, respare_convert_process_file, respare_is_image_rank, respare_call_execveat};
