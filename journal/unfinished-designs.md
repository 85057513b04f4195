# Designs that are built but not adopted

Their commits are in the history, and none of their code is in the tree. `git diff RANGE | git apply --3way` applies one.

| Design | Range | Why it is not adopted |
|---|---|---|
| `--take-over`, `--on-finish`, and a drain of several nodes in one generation | `5432df57..c6745d3c` | It replaces every drain, and has had no full test run, no stress runs and no independent test. |
