# Over 500 libraries with inline system calls ended the job

## Found by

Journal; reproduced by a tester.

## Symptom

The seccomp filters exceeded 32,768 instructions.

## Cause

Each `dlopen` with a new site added a filter.

## Fix

After 192 such filters, new sites are trapped in the growing ranges of generated code.

## Cost

In those later libraries only inline calls with a path are trapped.

## Test

Case `filter-instruction-limit-ends-job`.
