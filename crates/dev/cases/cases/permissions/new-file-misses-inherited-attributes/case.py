from compare_file_operations import IS_CONTROL, SECOND_GROUP_ID, compare_launchers, exit_with_result

OPERATIONS = """
    0 put first wc 0 5 1
    0 put output/first wc 0 5 1
    await 1
    0 put second wc 0 5 2
    1 put output/second wc 0 5 2
    0 mkdir directory
    0 stat second
    0 stat output/second
"""
# The entries of the owner, the group and others: rwx, rwx and none.
ACL = "0200000001000700ffffffff04000700ffffffff20000000ffffffff"
SET_ACL = f"""python3 -c 'import os
for path in ".", "output": os.setxattr(path, "system.posix_acl_default", bytes.fromhex("{ACL}"))'"""
for label, command in [("default-acl", SET_ACL), ("launch-group", f"chgrp {SECOND_GROUP_ID} .; chmod g+s .")]:
    compare_launchers(label, "mkdir output", OPERATIONS, [("stdout", "true" if IS_CONTROL else command)])
exit_with_result()
