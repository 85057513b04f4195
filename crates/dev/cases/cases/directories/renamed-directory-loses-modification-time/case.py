import compare_file_operations as runner
from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result
from verdict import compare_values

SETUP = "for top in ../scratch/in out within; do mkdir -p $top/{a,empty,grown}; touch $top/a/b; touch -d @1000000000 $top $top/*; done"
MOVE = "cp -a" if IS_CONTROL else "mv"
WRAPPER = f"""set -e; if [ $PMIX_RANK = 0 ]; then {MOVE} ../scratch/in .; {MOVE} out ../scratch; {MOVE} within moved
    stat -c '%n %Y' {{in,../scratch/out,moved}}{{,/a,/empty}}; fi; exec "$@" """
CREATIONS = "" if IS_CONTROL else "0 put in/grown/new wc 0 1 1\n1 put moved/grown/new wc 0 1 1"
compare_launchers("times", SETUP, f"await 1\n1 put moved/a/b wt 0 1 1\n{CREATIONS}", wrapper=WRAPPER, actions=[("stdout", "true")])
expected, actual = (sorted(str(path.relative_to(root)) for path in root.rglob("*") if path.lstat().st_mtime == 1e9)
                    for root in (runner.work_directory / f"times.{kind}/tree" for kind in ["plain", "protected"]))
compare_values("published paths with the old time", expected, actual)
exit_with_result()
