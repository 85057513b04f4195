from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

INCREMENT = "flock counter.lock sh -c 'echo $(($(cat counter) + 1)) > counter'"
actions = [("stderr", "flock counter.lock cat counter" if IS_CONTROL else INCREMENT.replace("+ 1", "+ 2"))]
compare_launchers("counter", "echo 5 > counter; touch counter.lock", f"0 sh {INCREMENT}\nawait 1", actions, "never")
exit_with_result()
