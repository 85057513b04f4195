#include "inline_call.h"

long call_from_library(long number, long descriptor, const void *bytes, long size, long offset) {
    return make_inline_call(number, descriptor, bytes, size, offset);
}
