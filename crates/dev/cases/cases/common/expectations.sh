# Checks that increment the failure_count of common.sh.

# expect_equal LABEL ACTUAL EXPECTED
expect_equal() {
    [ "$2" != "$3" ] || return 0
    printf '%s: WRONG: %s, expected %s\n' "$1" "$2" "$3"
    failure_count=$((failure_count + 1))
}

# expect_refusal TEXT COMMAND...: the command must exit with status 2, and print TEXT.
expect_refusal() {
    local status=0 message
    message=$("${@:2}" 2>&1 < /dev/null) || status=$?
    [[ $status = 2 && $message == *"$1"* ]] || expect_equal "${*:2}" "status $status: $message" "status 2: $1"
}
