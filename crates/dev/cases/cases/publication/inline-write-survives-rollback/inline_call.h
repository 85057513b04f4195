static inline long make_inline_call(long number, long descriptor, const void *bytes, long size, long offset) {
    register long fourth __asm__("r10") = offset;
    __asm__ volatile("syscall" : "+a"(number) : "D"(descriptor), "S"(bytes), "d"(size), "r"(fourth) : "rcx", "r11", "memory");
    return number;
}
