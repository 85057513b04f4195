#!/bin/bash
# An unprivileged rank cannot restore a scratch file in a directory of mode 555. CONTROL=1 uses mode 755.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
trap 'chmod -R u+w "$work_directory"; rm -rf "$work_directory"' EXIT
if [ "$(id -u)" = 0 ]; then
    # Root ignores modes, so the job runs as user 65534.
    umask 0
    chmod 777 "$work_directory"
    mkdir "$work_directory/build"
    cp "$respare" "$work_directory/respare"
    printf '#!/bin/sh\nHOME=/nonexistent exec setpriv --reuid=65534 --regid=65534 --clear-groups %s "$@"\n' \
        "$work_directory/respare" > "$work_directory/build/respare"
    chmod +x "$work_directory/build/respare"
    build_directory=$work_directory/build
fi
mode=555
if is_control; then mode=755; fi
compare_in_place directory --kill-steps 60 --accept-refusal \
    --reset-command 'mkdir -p "$SCRATCH_DIRECTORY"; chmod -R u+w "$SCRATCH_DIRECTORY"; rm -rf "$SCRATCH_DIRECTORY"/*' \
    --command "$model" $mode
exit $((failure_count > 0))
