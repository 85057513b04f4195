#define PAGE_COUNT 10240
#include "../../memory/restore-loses-unmapped-pages/model.c"
