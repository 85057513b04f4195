import compile_and_compare as case
from uncopied_input import run_with_change

case.compare_values("edit", (0, "1") if case.is_control else (2, True), run_with_change("edit", b"2", b"record", "regions"))
case.compare_values("touch", (0, "1"), run_with_change("touch", b"1", b"", "regions"))
case.exit_with_result()
