# Mounts lock_file_system.c as $work_directory/launch, with the empty file "lock". Source it after job_events.sh, in private
# mount and PID namespaces.
# shellcheck shell=bash disable=SC2154,SC2046
cc -O1 -D_GNU_SOURCE "$common_directory/lock_file_system.c" -o "$work_directory/lock_file_system" $(pkg-config --cflags --libs fuse3)
cd "$work_directory" || exit 2
trap 'umount --lazy "$work_directory/launch"; rm -rf "$work_directory"' EXIT
mkdir server launch
touch server/lock
./lock_file_system server launch &
wait_until mountpoint -q launch
