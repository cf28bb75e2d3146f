# Three alerts misfired

**Found.** By a model-made test of the operator's tools. They missed a loss before the first scrape
and a budget that stays full, and called a new job stuck after 5 minutes (launcher 18 to 20).

**Cause.** Two rules assumed a series as old as their window. The third wanted a counter to keep
rising that counts only the starts of waits.

**Fix.** A new series counts as having risen from 0. The time is in `for`, and the window is short.
After any refusal, a budget that stays over half full counts too.

**Test.** tests/operating/alerts_test.yml, and `alert_*.sh` in tests/faults/launcher.

**Cost.** A job that had been moving is called stuck after 17 minutes, not 15.
