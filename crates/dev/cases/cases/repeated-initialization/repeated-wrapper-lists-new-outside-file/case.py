from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

compare_launchers("listing", "mkdir ../inputs; touch ../inputs/first", "await 1\nwait 20",
                  [("stdout", "touch ../inputs/second", *([] if IS_CONTROL else ["kill"]))],
                  wrapper='names=(../inputs/*); "$@"; echo "${names[@]}" > "listing.$OMPI_COMM_WORLD_RANK"')
exit_with_result()
