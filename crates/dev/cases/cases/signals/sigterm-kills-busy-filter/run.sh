#!/bin/bash
# As stop-request-kills-busy-filter, but `respare run` gets the SIGTERM. CONTROL=1 lets the wrapper wait for the compressor.
SENDER="kill" exec "$(dirname "$0")/../stop-request-kills-busy-filter/run.sh" "$@"
