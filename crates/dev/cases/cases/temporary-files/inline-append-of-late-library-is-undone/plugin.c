long write_inline(long descriptor, const char *text, long length) {
    long result = 1;
    __asm__ volatile("syscall" : "+a"(result) : "D"(descriptor), "S"(text), "d"(length) : "rcx", "r11", "memory");
    return result;
}
