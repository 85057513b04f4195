char padding[8 << 20] = {1};

int main(void) { return padding[1]; }
