# Who reads and writes a block

## The problem

The solvers trailed a sleeping UCX loop, and a block of 32 to 256 KiB woke up to five threads. Only one such block
could be on its way to a peer unasked, a posting thread wrote nothing over 16 KiB and nothing while the engine
was awake, and all reading fell to a control thread that shares its cores with the workers.

## The roofline

A profile of `halo` on two ranks of two cores, in CPU-us for each block of 128 KiB, once posters wrote:

| `sendmsg` | `recvmsg` | Checksums | Copy to the frame | Copy to the buffer | Writing the confirmation | Switching, and the rest |
|---|---|---|---|---|---|---|
| 66 | 47 | 9 | 15 | 21 | 21 | About 60 |

TCP and the checksums, 122 of 240, cannot be avoided. A rank of `halo-8x4` moves eight blocks each way in a step
of 2.4 ms, so they alone make it 2.65 ms, and all of the table 2.9. It took 3.8. So over half of the loss
is not CPU. My reading is that threads wait on a run queue beside an idle core. I have no trace that proves it.

## What changed

| Change | In place of |
|---|---|
| A record may have 256 KiB, and an invited sender a share of up to 1 MiB | Shares, and beside them invitations for one whole head at a time. The kind of invitation for short blocks is gone |
| The first 8 KiB of every record are free | A record of 8,200 bytes was charged in full |
| A posting thread writes any record that fits the share | Only up to 16 KiB |
| It does so while the engine is awake, unless a command or a send to that peer is still in the mailbox | Only while it slept |
| A connection keeps the read buffer while a long frame is under way | Copying the frame out and back |
| On a loaded rank, the control thread offers each read to a worker for 0.8 ms | Always reading itself |

## Each change by itself

Eight ranks of four EPYC cores, with graphs cut to about a third of their steps. Milliseconds. **The hypervisor
was busy in both series**, and single runs took up to twice as long. So only the best runs say much, and
differences under 5% are doubtful.

The first series had one quiet round in six, which is this one. There were no hand-offs unless a row says so.

| | `cg` | `multigrid` | `halo` | `sweep` | Chain of 4 KB | 70 KB | 200 KB |
|---|---|---|---|---|---|---|---|
| Before | 794 | 673 | 560 | 763 | 407 | 332 | 387 |
| The first five changes | 756 | 640 | 569 | 773 | 371 | 334 | **462** |
| Posters write only 16 KiB | | 660 | 570 | | | | |
| Posters write only while the engine sleeps | 782 | 633 | | | | | |
| A share of 2 MiB | | 639 | 572 | | | | |
| Every confirmation may wait | 739 | 637 | 571 | 772 | | | |
| Hand-offs of 1 ms, at any load | 688 | 611 | 528 | 722 | 425 | 349 | 494 |

The second had no quiet round. The best of six, and the median in brackets:

| | `cg` | `multigrid` | `halo` | `sweep` | Chain of 70 KB | 200 KB |
|---|---|---|---|---|---|---|
| Before | 878 (922) | 687 (757) | 578 (681) | 750 (1,067) | 340 (374) | 397 (481) |
| All, with hand-offs of 0.5 ms under load | 757 (792) | 644 (775) | 548 (605) | 724 (766) | 340 (430) | **445** (556) |
| No hand-offs | 748 (807) | 647 (686) | 581 (611) | 756 (801) | | |
| Hand-offs of 0.15 ms | 722 (837) | 638 (751) | 548 (604) | | | |
| Of 1 ms, past any timer | 737 (803) | 615 (749) | 492 (577) | | | |
| Posters write only 16 KiB | 742 (911) | 692 (811) | 541 (608) | 739 (814) | 337 (385) | 425 (527) |
| Posters write only while the engine sleeps | 815 (994) | 678 (715) | 537 (549) | | | |
| Every confirmation may wait | 712 (819) | 631 (726) | 522 (627) | | | |
| Posters write in place | 744 (846) | 642 (684) | 527 (640) | 739 (779) | 353 (429) | 434 (540) |

Long offers gain most, so an offer lasts as long as the promised 1 ms allows. A chain loses by them, so they need
a process that uses more than one core.

## What failed

| Tried | Result |
|---|---|
| **One frame for every block of up to 256 KiB** | I expected it to beat a head, which wakes the sender's control thread. A chain of 200 KB lost 12 to 19%. A system-call trace shows 42 us of checksum and copying after the last read, where a head has 60 KiB left at most. So a block that travels alone still goes as a head, and that path stays |
| Prefetching the receive's buffer while the frame arrives | The chain took 445 ms at best, against 483 without and 397 with a head |
| [Writing from the caller's buffer](patches/poster-writes-in-place.patch) | No clear gain. It would also make a send's error wait for a writer that has lost its core |
| Letting every confirmation wait for a ride | 0 to 6%, as a bound. Nothing in the order of events tells `cg` from a program that waits for its sends and then computes, which would lose up to half its speed. The rule is unchanged |
| A wait of 0.2 ms for every confirmation; a slot for each core; longer first reads | No gain |

Reading straight into the posted buffer was not built. It would save the 21 us above, but a page fault inside `recvmsg`
holds the socket, and so every record from that peer.

## What it costs

- A send's page fault may now hold its posting thread at any size up to 256 KiB.
- On a loaded rank whose workers are all in long tasks, a record enters the ready queue up to 0.8 ms later. Its
  callback could not have run sooner.
