#include "../regions-initialization-refused-only-at-first-failure/model.c"
