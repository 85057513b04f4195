#!/bin/bash
# The program clones a local repository, as a set-up script does to record the model's configuration. git links each object,
# and checks that both names have one inode. CONTROL=1 passes --no-hardlinks.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/shell_commands.c" -o "$model"

# clone_repository LAUNCHER...
clone_repository() {
    git init --quiet configuration && echo "step_count=100" > configuration/namelist
    git -C configuration add namelist
    git -C configuration -c user.name=test -c user.email=test@localhost commit --quiet --message "Add the namelist"
    timeout -k 5 60 "$@" "$model" "git clone --quiet ${CONTROL:+--no-hardlinks} configuration copy 2>&1; echo git_status=\$?"
    echo "status=$? namelist=$(cat copy/namelist)"
}

compare_launchers clone clone_repository $'git_status=0\nstatus=0 namelist=step_count=100'
exit $((failure_count > 0))
