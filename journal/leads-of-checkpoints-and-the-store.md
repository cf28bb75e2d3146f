# The leads on checkpoints and the store

Model-made tests left these leads in `finds/`. This is what came of each.

| Lead | How it was checked | Result |
|---|---|---|
| An owner's look for stalls holds up its records | Run: 480,000 gets of 8 KiB by two ranks, twice, on 4 cores | The slowest record took 12 ms, as with 48,000 gets |
| Small blocks go ahead of the program's messages | Run: the same with 8,000 bytes, at priority −1 | 14 ms. At most 512 are unconfirmed for each rank. Slow links were not tried |
| The store's sends count towards 2^20 operations | Read | They come from a stock of their own |
| A `get_all` that waits for room holds its own blocks | Read | It pins them only once it has room |
| An owner never forgets a lost rank's asks | Read | True, but `waiting_gets` bounds them, and later gets cost only a round trip more |
| A refused run takes the folder in its next view | Read | `locate` refuses it, since it has tried to save |
| A second `restore` in a view does not follow a running job | Read | It must not mix two steps, so it fails and names the file. The manual now says so |
| A save does not flush the folders that it has made | Read | `flush_parents` does |
| An heir counts a cgroup's page cache as used | Read | `free_memory_bytes` leaves it out |
| Containers with boot ids of their own count as hosts | Read | `Hosts` joins those that share an address |
| A second `Checkpoints` repeats commit numbers | `ANodeHasOnlyOne` | Refused |
| An empty highest part fails `restore` | `AnyPartsMayBeEmpty` | Holds |
| `finish` fails while the keeper is down | `FinishOutwaitsAKeeperThatIsBrieflyDown` | Holds |
| An overtaken run cannot tell its error from a full disk's | Read | True, but for the message. It may compute in vain, and its `finish` fails |

NFS was not tried.

## The main job

`replay_outlives_three_faults.sh` held in one run of 110 s on 4 cores, with the right digest. On 64
hosts it resumed from exactly the last confirmed checkpoint: 10 s after the leader was paused, 10 s
after the keeper's host was lost, and 3 s after the whole job was started again.
