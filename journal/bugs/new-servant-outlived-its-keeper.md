# A remote rank's servant killed other people's processes

**Found by.** A run of CI beside a model-made test of half-open connections. Five of its ranks and two compilers were killed.

**Cause.** The servant, which passes the launcher's signals on, has a session of its own and ended only with its input. On a half-open
connection it outlived the rank by minutes, and then killed the groups and sessions with the rank's and the keeper's numbers, which had been
given out again. The release had no such fault: its reader was in the rank's own group.

**Fix.** The keeper alone holds a named pipe open. When that closes, however the keeper has ended, the servant clears up at once and goes.

**Test.** `RemoteRank.LeavesNothingBehindThatWaitsForItsConnectionToEnd`.

**Cost.** One more shell for each remote rank. A temporary folder that cannot hold named pipes gives no such protection.
