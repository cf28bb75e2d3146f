# Under `run --hosts`, a cleaned job folder was never mended

**Found** by a model-made test of the operator's work. Release 0.4 has it too.

**Cause.** The launcher wrote its four files once. `status`, `abort` and its own search for hung ranks all need them.

**Fix.** A thread compares them twice a second, and writes those that differ at two looks. It leaves alone a folder that is
neither the one that it locked nor a copy of that, since another job may have the path by then.

**Test.** upgrades/cleaner_hides_job_on_hosts.sh.

**Cost.** One thread, and eight small reads a second.
