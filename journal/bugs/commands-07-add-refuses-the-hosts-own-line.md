# `add` refused a host's own line of the hosts file

**Found.** By a model-made test of the fix for ignored slots, with which it came. With `-n`, the job
used one of the host's two slots.

**Cause.** The check counted only the slots in use.

**Fix.** Those of the hosts file count too.

**Test.** pool/add_refuses_the_hosts_own_line.sh.

**Cost.** None.
