# The library did not compile on RHEL 9

**How it showed.** With RHEL 9.5's headers, GCC said "'SO_BUF_LOCK' was not declared".

**Cause.** That option came in Linux 5.15, and the manual promises 5.9. Only Debian 12's headers had ever been used.

**Fix.** It is defined where it is missing, and so is `MADV_POPULATE_WRITE` (5.14). An older kernel refuses each, which was
already allowed for.

**Test.** `tests/install/rhel9`, in about 250 CPU-seconds. It compiles only the sources that include a system header themselves.
Picking them by the words that Debian's headers have and RHEL's lack found this bug too, but would miss a name that RHEL has only in
another header.
