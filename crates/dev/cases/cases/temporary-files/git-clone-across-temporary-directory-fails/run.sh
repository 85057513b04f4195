#!/bin/bash
# The program clones a repository from a temporary directory, and another into it. git links each object, and checks that both
# names have one inode. CONTROL=1 passes --no-hardlinks.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/shell_commands.c" -o "$model"

# clone_repositories LAUNCHER...
clone_repositories() {
    local scratch clone="git clone --quiet ${CONTROL:+--no-hardlinks}"
    scratch=$(mktemp -d "$work_directory/scratch.XXXX")
    for repository in configuration "$scratch/tools"; do
        git init --quiet "$repository" && echo "step_count=100" > "$repository/namelist"
        git -C "$repository" add namelist
        git -C "$repository" -c user.name=test -c user.email=test@localhost commit --quiet --message "Add the namelist"
    done
    timeout -k 5 60 "$@" "$model" "$clone $scratch/tools copy 2>&1; echo \$?; $clone configuration $scratch/copy 2>&1; echo \$?"
    echo "status=$? $(cat copy/namelist "$scratch/copy/namelist" | xargs)"
}

compare_launchers clone clone_repositories $'0\n0\nstatus=0 step_count=100 step_count=100'
exit $((failure_count > 0))
