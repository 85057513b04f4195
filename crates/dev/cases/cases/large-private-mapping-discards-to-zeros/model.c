#define PAGE_COUNT 10240
#include "../restore-loses-unmapped-pages/model.c"
