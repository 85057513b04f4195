#!/bin/bash
# Needs root. The program moves a new file and a new directory into a setgid directory. A rename keeps their group.
# The user is no member of the group 3000. CONTROL=1 uses the group 2000, of which the user is one.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 755 "$work_directory"
group=3000
[ -z "${CONTROL:-}" ] || group=2000
install -d -o 1001 -g 100 -m 755 "$work_directory/launch"
cd "$work_directory/launch" || exit 2
install -d -o 1001 -g $group -m 2755 delivery
setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" \
    'umask 027; echo CONFIDENTIAL > result; mkdir results; mv result results delivery' < /dev/null 2> ../stderr || { tail -n 1 ../stderr; exit 2; }
variant="groups of the moved entries"
check_value "$(stat -c %g:%a delivery/result delivery/results | xargs)" "100:640 100:750"

# The same commands run without respare in `plain`. Files are rewritten, created in a moved directory, and renamed
# within the setgid directory, where they keep its group.
commands='umask 027; echo > small; seq 99999 > large; mkdir -p tree/inner; echo > tree/inner/first
    mv small large tree delivery; echo > delivery/tree/second; mkdir delivery/tree/later; echo again > delivery/small
    mv delivery/large delivery/larger; echo new > delivery/existing; mv delivery/old delivery/older
    echo > delivery/temporary; mv delivery/temporary delivery/replaced
    umask 022; mkdir delivery/draft; echo > delivery/draft/third; mv delivery/draft delivery/final'
list_groups() { find "$work_directory/$1/delivery" -printf '%P:%G:%m\n' | sort | xargs; }
for directory in plain staged; do
    install -d -o 1001 -g 100 -m 755 "$work_directory/$directory"
    cd "$work_directory/$directory" || exit 2
    install -d -o 1001 -g $group -m 2755 delivery
    for name in existing old replaced; do install -o 1001 -g 100 -m 640 /dev/null delivery/$name; done
    launcher=(sh -c)
    [ $directory = plain ] || launcher=("$respare" run --ranks 1 -- "$model")
    setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" timeout -s KILL 60 "${launcher[@]}" "$commands" \
        < /dev/null 2> ../stderr || { tail -n 1 ../stderr; exit 2; }
done
variant="groups as in a plain run"
check_value "$(list_groups staged)" "$(list_groups plain)"
exit $((failure_count > 0))
