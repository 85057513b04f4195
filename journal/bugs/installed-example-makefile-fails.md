# The installed Makefile of the examples failed

## Found by

Tester of the operator's tools.

## Symptom

`make` in `share/doc/respare/examples` of an installation found no header.

## Cause

Its paths were those of a checkout.

## Fix

The installation replaces them with its own, and builds into `respare-examples` of the caller's directory. It has no cost.

## Test

`packages_run_the_demo_and_link_a_fortran_example` builds and runs one example with that Makefile.
