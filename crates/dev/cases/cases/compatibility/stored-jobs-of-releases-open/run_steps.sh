#!/bin/sh
# Runs $1 steps from the restart that `pointer` names. Each step also writes to $COPY_DIRECTORY, if that is set.
for _ in $(seq "$1"); do
    previous_step=$(cat pointer)
    step=$((previous_step + 1))
    mkdir "restart-$step"
    cat "restart-$previous_step/field" grid | cksum > "restart-$step/field"
    [ -z "${COPY_DIRECTORY:-}" ] || tee -a "$COPY_DIRECTORY/fields" < "restart-$step/field" > "$COPY_DIRECTORY/field-$step"
    echo "$step" > pointer.new
    mv pointer.new pointer
    echo "$step" >> history
    rm -r "restart-$previous_step"
    # The restart of step 0 must stay removed in a chain, where it is still in the launch directory. 0ff85c6 stored no removals.
    [ "$RELEASE" = 0ff85c6 ] || [ ! -e restart-0 ]
    echo "step $step"
done
