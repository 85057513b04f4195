# A panic of the stdout thread could end the job

## Found by

A fixer, as one failure of `panic_of_the_publisher_is_a_fault_of_the_node` under load.

## Symptom

The test received another event before `Panicked`. 320 further runs did not repeat that, so the cause is from reading.

## Cause

The unwinding drops the queue's receiver before the thread reports its panic. A publication that sent an entry in between failed, and that error ends the job.

## Fix

A failed send is ignored, and its epoch never counts as forwarded. It has no cost.

## Test

`queue_without_its_thread_stalls_instead_of_failing`.
