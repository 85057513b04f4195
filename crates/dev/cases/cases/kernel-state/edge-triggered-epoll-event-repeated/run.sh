#!/bin/bash
# A cut or a restore must not repeat an edge-triggered epoll event. CONTROL=1 reads the descriptor after each event.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
compare_in_place eventfd_without_kills --accept-refusal --kill-steps "" --command "$model" eventfd
compare_in_place pipe_with_kills --accept-refusal --command "$model" pipe
exit $((failure_count > 0))
