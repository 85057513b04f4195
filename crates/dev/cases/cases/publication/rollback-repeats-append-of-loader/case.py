from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

KILL = [] if IS_CONTROL else ["kill"]
SETUP = """mkdir ../../scratch; cd ../../scratch; echo old > log
echo 'int main(void) { return 0; }' > tool.c
cc -shared -fPIC tool.c -o libremoved.so; cc tool.c -o tool -L. -Wl,--no-as-needed -lremoved; rm libremoved.so"""
compare_launchers("loader", SETUP, """
    0 sh cd ../../scratch; exec 2>> log; echo start >&2; exec ./tool
    await 1
    0 sh wc -l < ../../scratch/log > line-count
    """, [("stderr", "true", *KILL)], "never")
exit_with_result()
