# Two scripts lose their premises on crowded cores

**Found by** running the launcher's fault scripts 16 at once on four cores. Each failed once, and the test was wrong both times.

- `launcher/rank_gets_one_sigterm_twice` signalled 23 processes with a `sleep` after each. That took 190 ms even on idle cores, and an agent waits 250 ms to see
  whether a signal is for all. The sweep now takes 50 ms and starts no process. A longer wait in Landfall would delay every ordinary SIGTERM, and was not tried.
- `launcher/attach_trusts_another_users_files` opened the folder up once. It was closed again before the other user wrote, most likely by what was left of the
  first `attach`. So there was nothing to refuse. The script now tries until the forged files are there.

Both held in 30 of 30 crowded runs, and both still fail on 0.6.
