# File call invalidates dlerror

## Found by

Tester of outside interfaces and permissions.

## Symptom

after a failed dlopen, the program takes dlerror's message, makes its first mkdir or fopen, and writes the message to
that log. No failure.

Expected: "libabsent_plugin.so: cannot open ...". Got: bytes of freed heap memory in the published file, with status 0.
If the file call precedes dlerror, that returns a null pointer.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

rank/interpose/src/definition.rs, resolve_address. interpose_lazily! calls dlsym at a function's first use, and every
dlsym frees and clears the thread's pending message.

## Fix

Constructors look up all hidden definitions. See [the design](../preload-design.md).

## Cost

About 200 more calls of `dlsym` at the start of a process.

## Test

Case `file-call-invalidates-dlerror`.
