# Lending a tile's pages

## The problem

Tiles at 10 Gbit/s each way cost 1.0 core, and bare TCP with checksums 0.7. The sender's copy, and the pages that the kernel clears for it, are the
only part that can go. [Splicing was tried before](copying-tiles.md), and left out because the kernel keeps the pages after a send has failed.

## Making it safe

| Option | Verdict |
|---|---|
| Trust the checksum, which is taken before the pages are lent | No. Blocks that end in their own CRC32C all have the same one, so a reused buffer can pass |
| Reset the socket, and then complete the send | No. On one host the pages sit in the receiver's queue, which can still be read |
| Complete a failed send only when the kernel has let go | No. A stopped receiver would hold up the error for ever |
| A question to the sender after each tile | Safe, but each tile ends a round trip and a window later |
| **Later chunks vouch for earlier ones** | Kept. A chunk with data proves that the send was pending when its grant was written |

So the last window of a tile is copied, and a tile of under about 3 MB gains nothing. `LateLoan` changes a lent page without changing its checksum,
and fails if the receiver does not insist on the proof.

Pipes belong to the node, and are empty between calls. One for each socket would triple the descriptors. Larger pipes would draw on
`fs.pipe-user-pages-soft`, beyond which all of the user's new pipes shrink to two pages.

## What it gains

Little, on links that are emulated. These are from a busy host of 32 EPYC cores with Linux 7.3, over 12 runs each in a balanced design. A cell is what
copying adds, in per cent, with its standard error.

| | Rate | Sender's progress cores | Receiver's |
|---|---|---|---|
| `bulk 64m` | -7 (8) | +1 (4) | -14 (4) |
| `tiles 1x10g` | -1 (1) | +7 (2) | -11 (5) |

On a quiet host it changed [no graph](walking-the-paths-of-tiles.md#each-switch-by-itself). A pipe of 256 KiB was no better than the usual 64.

In a profile of `1x10g`, the sender's movers spent 12% in their own code and the checksum, 4% in `vmsplice`, and two thirds in `splice` and the emulated link
that runs within it, much of that on the shaper's timers. The receiver now copies from memory that is cold. A real card has neither cost, and was not measured.
So the target of 0.75 cores is missed.

## The verdict

It does not ship, and is in [a patch](patches/lent-pages.patch). What the sender saves, the receiver pays. And the kernel may read a buffer after its send has
failed, although the manual says that nothing touches it then: what the program writes there next could reach another process. Try it again on a real card.
