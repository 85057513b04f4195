# A wrapper's stdout was discarded with that of the restart writer

## Found by

Review of the code; reproduced by a developer.

## Symptom

With regions and restart files, 19 of a background monitor's 150 lines were missing, with status 0.

## Cause

The agent discards all bytes that enter the pipe while the writer runs. A cut suspends a wrapper only if that has an image.

## Fix

If the cut has left the wrapper running, the rank points its own stdout and stderr from that pipe to `/dev/null` for the writer,
and the pipe's bytes are kept. A second pipe would also keep the writer's text, but costs every rank and agent two descriptors.

Left: a static program's wrapper, of whose cuts the agent gets no report.

## Cost

Behind a wrapper without an image, the stdout of a writer that crashes is not kept in `unpublished`.

## Test

The case `restart-writer-discards-wrapper-stdout`.
