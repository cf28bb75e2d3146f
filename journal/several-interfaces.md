# Several interfaces

With two equal networks, a stream got 0.99 Gbit/s of 2, and the job ended when the link in use went down. The
reasoning here is model-made. The figures are from network namespaces on four cores of a crowded machine.

## How a rank learns the other addresses

| Option | Why or why not |
|---|---|
| From the peer, in a handshake | Two ranks that have never met could not reach each other once the first card has failed |
| From the job folder | A hosts file has no such list |
| Four whole addresses in each Member | 104 bytes in place of 40, in a roster that every rank of thousands holds |
| **Four IPv4 addresses with their prefixes** | 64 bytes. With the prefixes, two Members alone say which addresses are worth a call. A second network with only IPv6 is left unused |

Only subnets that both hosts are in count. Traffic is not encrypted, and a cloud host's second address may be
reached over the internet.

## Spreading tiles

| Step | One stream | 4 hosts in a ring | 4 hosts, all to all |
|---|---|---|---|
| One network | 0.99 | 0.97 | 0.97 |
| Each new connection takes the address with the fewest. The window's trials find that two flows pay | 1.95 | 1.96 | 0.98 |
| The window knows the number of links, and the first streams cover them all | 1.98 | 1.78 to 1.90 | 1.68 to 1.74 |

The rates are Gbit/s at the slowest rank. I had expected the second row to do for an all-to-all, with each peer's first
connection placed by its distance. But where both ends have others to serve, the window allows one flow, and when a stripe
was added, every replacement was dialled while the old stream still counted. So all peers moved to the second link.
The all-to-all still misses 1.8 times, and its scenario asks for 1.6. After later changes to the window, three runs
gave 1.53, 1.57 and 1.61 Gbit/s, and one of them failed that too. I did not find out whether the changes or the crowding did it.
Two later runs, also crowded, gave 1.59 and 1.75 times one network.

The first real run used no second link at all. `IFF_RUNNING` follows the carrier by up to a second, and the job had
started sooner.

When the first card failed between two tiles, the simulator took 3.1 s: the sender found out with its announcement,
and only then the receiver with its grants. A trial that comes to another address now starts the peer's search too.

## Hashed flows

Two hosts stream both ways over a multipath route. Each figure is one run.

| Rule | Four links of 0.5, four tiles under way | Links of 1, 1 and 0.05, one tile under way |
|---|---|---|
| No flow is exchanged | 0.49, 0.98, 1.79, 1.91 | 0.06, 0.17, 0.73, 0.85 |
| Every 0.5 s, the stream that carried the fewest bytes | 1.35 | 0.17 |
| The slowest while it was waited for, or else a spare | 1.53, 1.67, 1.73, 1.78, 1.97 | 0.53, 0.53, 0.78, 1.17, 1.21 |
| The same, and a far slower one is avoided from the next tick on | 1.62, 1.72, 1.91 | 0.74, 0.78, 0.78 |

Counting bytes always picked an idle spare, and a slow flow holds its siblings' bytes down too. The gain is in the bad
draws. I had hoped for 1.7 and 1.6 in every run. But each fresh flow is another blind draw, and with one tile under
way only about one link is filled. The scenarios ask for 1.4 and 0.6.
