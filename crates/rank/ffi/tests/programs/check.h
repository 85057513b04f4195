/* Assertions for the test programs. */
#include <respare.h>
#include <stdio.h>
#include <string.h>

#define CHECK(condition) \
    do { \
        if (!(condition)) { \
            char failure[1024]; \
            snprintf(failure, sizeof failure, "line %d: %s; last error: %s", __LINE__, #condition, \
                     respare_get_error_message()); \
            respare_abort(1, failure); \
        } \
    } while (0)

#define CHECK_ERROR(call, code, text) \
    CHECK((call) == (code) && strstr(respare_get_error_message(), text))
