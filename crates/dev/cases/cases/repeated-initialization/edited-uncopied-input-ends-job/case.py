import compile_and_compare as case
from uncopied_input import run_with_change

case.compare_values("edit", (0, "1"), run_with_change("edit", b"2", b""))
case.exit_with_result()
