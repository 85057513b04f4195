from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

INCREMENT = "flock counter.lock sh -c 'echo $(($(cat counter) + 1)) > counter'"
actions = [("stderr", "flock counter.lock cat counter" if IS_CONTROL else INCREMENT.replace("+ 1", "+ 2"))]
compare_launchers("counter", "echo 5 > counter; touch counter.lock", f"0 sh {INCREMENT}\nawait 1", actions, "never")
# The program meets the other update before the seal.
compare_launchers("twice", "echo 5 > counter; touch counter.lock", f"0 sh {INCREMENT}\nawait 1\n0 sh {INCREMENT}", actions, "never")
# Both give a file of 8 KiB the same bytes.
ADD_LINE = "flock counter.lock sh -c '(cat counter; echo line) > counter.new && mv counter.new counter'"
actions = [("stderr", "true" if IS_CONTROL else ADD_LINE)]
compare_launchers("large", "seq 2000 > counter; touch counter.lock", f"0 sh {ADD_LINE}\nawait 1", actions, "never")
exit_with_result()
