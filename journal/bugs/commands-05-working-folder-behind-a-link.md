# A working folder behind a link was not found on the hosts

**Found.** By a model-made test of what real hosts do. The path was the same everywhere, but a link
on the launcher's host.

**Cause.** The launcher sent only the resolved path.

**Fix.** It sends both, and a host that lacks the resolved one uses `$PWD`. To send only `$PWD`
would break a link that only the launcher's host has.

**Test.** launcher/working_folder_behind_a_link.sh.

**Cost.** `detached.json` has two more keys, which are optional.
