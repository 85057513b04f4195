from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

PATH = "setting" if IS_CONTROL else "../setting"
compare_launchers("setting", f"echo 1 > {PATH}", "await 1", actions=[("stdout", f"echo 2 > {PATH}", "kill")],
                  options=["--parity", "1", "--spares", "1"], wrapper=f'value=$(cat {PATH}); "$@"; echo value=$value')
exit_with_result()
