#include "../exit-trap-makes-stop-signal-kill-wrapper/model.c"
