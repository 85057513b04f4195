from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

SETUP = "mkdir changed renamed filled idle; touch -d @1000000000 *"
DELIVERY = """touch ../marker
for path in changed moved filled; do until touch $path/request; [ $path -nt ../marker ]; do rm $path/request; done; done"""
LIST_NEWER = "0 sh for path in changed moved filled idle; do test $path -nt ../marker && echo $path; done > newer-{}"
OPERATIONS = f"""
0 sh chmod 750 changed; mv renamed moved; touch filled/own idle/own
await 1
{LIST_NEWER.format(1)}
0 sh touch filled/later
await 2
0 sh chmod 700 changed
{LIST_NEWER.format(2)}"""
actions = [("stdout", "touch ../marker" if IS_CONTROL else DELIVERY), ("stdout", "true")]
compare_launchers("time", SETUP, OPERATIONS, actions)
exit_with_result()
