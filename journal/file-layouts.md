# Lustre layouts and NFS 4 ACLs

## Problem

Staging creates files and directories in `.respare`, and renames them into place. Lustre fixes a file's layout when it is first opened for
writing, from its directory. In a FUSE model of that rule, 9 of 11 entries got the layout of `.respare`: rewritten, updated and renamed files,
files that were open at a cut, small files, new directories, and new files in a launch directory whose layout was newer than `.respare`. A history
file that is small at its first epoch would have kept the wrong layout for all of its later growth.

## What Lustre's source says (2.18.0)

| Fact | Where |
|---|---|
| A file without a layout gets one at an open for writing; `mknod` gives it none. | `mdt_mfd_open`, `md_should_create`, `mdd_declare_create` |
| Setting `lustre.lov` on a file that has a layout succeeds, and does nothing. | `ll_setstripe_ea` |
| A value from `getxattr` can be set on another file; the server then chooses new objects. | `ll_sanitize_xattr`, `ll_adjust_lum` |
| A directory without its own default reports that of the root. `listxattr` includes the name. | `ll_dir_getstripe_default`, `ll_listxattr` |

So copying the attribute after `File::create`, like the others, would have passed any test without that rule, and changed nothing on Lustre.

## Options

| Option | Result |
|---|---|
| Create each copy in its target directory | Users would see temporary names, a fenced node could add them, and a rewritten file would get its directory's layout. |
| `O_LOV_DELAY_CREATE` and `LL_IOC_LOV_SETSTRIPE` | It needs Lustre's structures for each kind of layout. |
| **`mknod`, `setxattr`, `open`** | Chosen. The value stays opaque, and travels in the plan with the other extended attributes. |

The cost is one failing `getxattr` per copy elsewhere, and about three more requests per copy on Lustre, by its source. `system.nfs4_acl` is
copied with the same list, for one more request to read it and one to set it.

A file from `respare_get_output_path` is created in a directory of segments, which now gets the default layout of the name's parent.

## Not run

No Lustre server was available. The case `staging-loses-lustre-layout` uses the FUSE model, which stores the ACL as an opaque value. `lfs setstripe`
on a directory from inside the job reaches that directory's listing, and has no effect.
