# What a run may save over

Three known issues and five model-made finds came from the same two gaps. A failed `restore`
licensed the next save to delete what was there, and an empty folder meant both "not begun" and
"finished". One code, `bad_checkpoint`, also meant "damaged", "not now" and "this save failed", so
no program could act on it. [The design](../docs/internals/checkpoints.md#in-a-folder) has the result.

## After a failed `restore`

| Option | Outcome |
|---|---|
| Let the program start again, and keep the old files until its first save succeeds | Release 0.5. A part that was away for one `restore` cost the sound checkpoint, in 3 of 3 runs |
| The same, but only on proof of damage | Not built. A missing file is such proof, and it can be put back |
| **`save` and `finish` fail until a `restore` succeeds** | Chosen. A damaged folder now needs a person |

Both copies gone from memory is the one exception, since nothing can bring them back. The refusal
repeats the code of the failed `restore`. That also mended saves that were queued behind a `restore`
whose view had ended, which got `invalid_argument`.

## The empty folder

| Option | Outcome |
|---|---|
| Members remember that they were overtaken | Release 0.5. It missed a twin that had seen nothing of the other run |
| Remember a lost draft | [Shuts out both twins](patches/lost-draft-shuts-a-run-out.patch), or a job whose mount lapsed |
| `finish` leaves a mark | [Broke 15 tests](patches/finish-leaves-a-mark.patch), and `rm -r` defeats it |
| Adopt a lone draft | It would publish bytes that were never flushed |
| **A start file that belongs to no run** | Chosen. A model-made prototype passed all six scripts of these bugs and 127 of 130 tests |

Building it showed four gaps in the prototype, each now with a test in `refusals_test.cpp`. A
repeated `finish` removed the next job's start. A twin whose draft came between the last listing of
`finish` and its removal could still publish. An error in reading a lone draft counted as "no
draft". And a folder that was missing on all hosts gave `bad_checkpoint`, on which the new loop ends
the job. The layout became version 3, so that a job of 0.5 that was killed early in its first save
still begins again by itself.

## The codes

`try_again` and `save_skipped` are new. A keeper that is down still gives `no_keeper` from `restore`,
and now from `finish` too, because the loop of 0.5 already handles that. Counting `try_again` in
`calls_for_next_view` would have spared old programs a change, but an unreadable folder would then
make them ask for views for ever.

## The subject

The default, the program's name, let a solver resume one survey from another's checkpoint. A folder
now needs a subject. For folders that were saved under the default there were two ways:

| Option | Why, or why not |
|---|---|
| Any subject opens them, if the program has the same name | No step for the user. But it is the same wrong answer once more, just when the user believes that the subject protects the job |
| **Their subject is the program's name** | Chosen. Both errors say which word to give |

## What an NFS client remembers

All were run on Linux 6.1 in QEMU, as server and clients.

| Measure | What it mends |
|---|---|
| `statx` with `AT_STATX_FORCE_SYNC` on each folder of the path, through links | A folder that was moved, swapped or repaired from another host, on v3 and v4.2. The review had proposed `open`, which needs the right to read each folder |
| `POSIX_FADV_DONTNEED` on the folder before each listing | On v3 with times in whole seconds, a checkpoint that came in the same second as the last look |
| `link("/", name)`, which always fails | On the same server, a folder that was moved away in that second. With only the first two, the job still resumed from it |

One case is left on such a server. If the folder is copied into place in the second in which a host
other than the leader's found it missing, that host goes on missing it. By reading, `restore` then
gives `try_again` until the folder above changes. Nothing is lost.
