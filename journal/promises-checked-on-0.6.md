# The promises, checked on 0.6

A model that had written none of the code made this list from the brief, the manual and the headers, before it read any
checker. The last column was filled in afterwards.

| Id | Promise | Source |
|---|---|---|
| M1 | An accepted operation completes once, and its buffer is left alone afterwards | Brief, promises 1 |
| M2 | A send succeeds only after its receive has | Brief, promises 1 |
| M3 | A successful receive has the whole of one send, and no other receive has it | Brief, promises 1 |
| M4 | What is `not_delivered` is never received | Promises 1 |
| M5 | Completions come with no polling, and a message is read within 1 ms | Brief, promises 1 |
| M6 | No failure goes unheard | Promises 1 |
| M7 | One tag keeps its order at both ends, across sizes and priorities | Brief, promises 2 |
| M8 | A cancel, a refusal or a message that is too large shifts nothing | Promises 2 |
| M9 | An operation with a failed peer fails within 10 s, and none hangs | Brief, promises 3 |
| M10 | A loss lasts until both readmit, and the new session has nothing of the old | Promises 3 |
| M11 | A hiccup, a dead link or the job's own load loses no peer | Promises 3 |
| M12 | A revocation reaches every rank, and `close` returns in 6.8 s | Promises 3 |
| M13 | After a replacement's `join`, nothing is received from the old process, which is told | Brief, promises 4 |
| M14 | Only processes with the secret get in | Promises 4 |
| M15 | Full buffers slow or refuse the sender and drop nothing, in bounded memory | Brief, promises 5 |
| M16 | Shards and urgent channels keep all of the above | urgent.md, shards.md |
| M17 | A collective gives all members the same right result, or fails | collectives.hpp |
| M18 | A get gives the owner's present block, never a stale one | store.hpp |
| J1 | Views of one number are the same everywhere, and their numbers rise | Promises 6, view.hpp |
| J2 | Nothing from another view arrives on a view's channel | view.hpp |
| J3 | Each restore gives the last confirmed save or a later one, or fails | Promises 6 |
| J4 | All members restore one step, whole, with no wrong byte | checkpoints.hpp |
| J5 | A checkpoint outlives any one host at a time. Only a greater loss falls back or starts again | checkpoints.md |
| J6 | A save that is confirmed in the folder outlives all hosts, and a new job resumes from it | checkpoints.md |
| J7 | Of two runs on one folder one goes on, and none saves over what it could not read | Promises 6 |
| J8 | Only a majority goes on. A process that was left out confirms nothing | keeper.md |
| J9 | A keeper with an old or empty log catches up before it decides | keeper.md |
| J10 | Status 0 means that the work was done, and a job that recovered gives 0 | Promises 6, running.md |
| J11 | A hiccup retires nobody, and a fault takes as few ranks as it can | views.md |
| J12 | Work resumes within 20 s of the loss of any one host, the supervisor's too | Promises 7 |
| J13 | A drain or growth takes place right at a save, so no finished work is lost | Promises 7 |
| J14 | Once `drain` has returned 0, its hosts may be switched off, and are not used until added | Promises 7, pool.md |
| J15 | `drain` returns within its time, and a refusal changes nothing | pool.md |
| J16 | A host that is added or returns fills a vacant rank | pool.md |
| J17 | No output is lost with one host, though a few lines may come twice | running.md |
