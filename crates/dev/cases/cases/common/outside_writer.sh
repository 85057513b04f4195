# A process outside the job that holds `log` open. Source it after common.sh.
# shellcheck shell=bash disable=SC1091,SC2154
source "$common_directory/shell_commands.sh"

# hide_writers: later jobs cannot tell whether a file has a writer.
hide_writers() {
    cc -shared -fPIC "$common_directory/refuse_leases.c" -o "$work_directory/refuse_leases.so"
    preloaded_library=$work_directory/refuse_leases.so
}

# check_outside_writer VARIANT LOG_BYTES COMMAND NAME: a line that is written after a job with COMMAND must end the file NAME.
check_outside_writer() {
    # shellcheck disable=SC2034
    variant=$1
    mkdir "$work_directory/$1"
    cd "$work_directory/$1" || exit 2
    head -c "$2" /dev/zero > log
    exec 9>> log
    LD_PRELOAD=${preloaded_library:-} timeout -s KILL 120 "$respare" run --ranks 1 --checkpoint-interval never \
        -- "$model" "$3 || exit 2" < /dev/null 2> ../stderr 9>&- || { cat ../stderr; exit 2; }
    echo outside_line >&9
    check_value "$(grep -ac outside_line "$4")" 1
}
