# A real inversion beside the MPI loop

Most figures were taken during the attempt in [one-data-path.md](one-data-path.md), whose messaging has not shipped. The solver has.

## The problem

The benchmarks' tasks watch the clock, so they could not show that an LSQR solver ran 1.8 to 5 times slower
on Landfall than on a plain `MPI_Testsome` loop. `bench/compare lsqr` now runs one solver on both, with real
sparse products. The aim was 1.25 times the better loop's speed on a large problem on 8x4, and no loss on other
layouts; and on a small one, twice the napping loop's speed, and within 1.5 times of the spinning one's time
when workers cooperate. **The measurements below miss all of these,** but for the large problem on 2x16.

## On 32 cores

Microseconds an iteration, on an idle virtual machine of 32 EPYC cores with emulated 10 Gbit/s links. 8x4 is the
median of three runs, and the rest are single runs. The solver had the first of the three designs below. The
messaging was an early form of the one with steps outside the lock, before it sent 256 KiB inline or left reading
to workers.

| | Tree collectives, old messaging | Pool | Cooperating | oneTBB | MPI, spinning | MPI, napping |
|---|---|---|---|---|---|---|
| Large, 8x4 | 12,319 | 12,312 | 11,543 | 11,905 | 11,057 | 11,837 |
| Large, 2x16 | | 9,463 | 9,674 | 10,378 | 9,687 | 10,451 |
| Large, 32x1 | | 14,375 | 14,914 | 15,597 | 13,052 | 21,511 |
| Small, 8x4 | 1,720 | 1,331 | 1,337 | 1,390 | 778 | 1,607 |
| Small, 2x16 | | 1,014 | 1,070 | 945 | 618 | 1,119 |
| Small, 32x1 | | 2,452 | 3,051 | 3,671 | 861 | 2,190 |

## The roofline

**Large.** The guess was that a spinning loop, which takes one core in four, must lose a quarter. It loses nothing:
three workers are as quick as four, so the products are bound by memory or by shared cores. The best time on any
layout is 9,463, with almost no messages. So even free messages would make 8x4 only 1.17 times as fast as the
spinning loop. Where cores are the limit, the core does count: see 2x2 below.

**Small.** An iteration is two exchanges and two allreduces, which is six hops in a row on 8 ranks. Each costs a
sleeping thread about 55 us, and four of them end in a worker's wake-up of about 45: 510 us, of which a spinning
loop pays perhaps a quarter. The two allreduces alone measured 634 us, against MPI's 130, which is nearly the
whole gap of 553.

**The profile,** of the tiny problem on 4x1: an iteration of 790 us is 91 system calls and 13 to 16 context
switches on each rank, and 70% of its CPU is the kernel's. Only 13 calls send and 12 receive. The rest wait (19),
re-arm (10), read a CPU clock (13), set a timer (6) or wake a thread (10). Cooperating halves the last, but
re-arms 18 times and makes 109 calls in all. That is why it gains nothing on ranks of one core.

## Three designs of the solver

All systems run the same one, so a change helps MPI too.

| Design | What it gains by itself |
|---|---|
| A band of rows waits for all the ranks that it needs | The baseline. On 8 ranks every band turned out to need one, so nothing overlapped the exchange |
| A band multiplies its own columns first | Not timed alone |
| The next product starts while the last norm is summed | Medium problem, medians of three on a busy host: 10,247 to 10,005 on 2x2 and 11,572 to 12,047 on 4x1. Both are within the noise, and the messaging was a little newer too. It takes the allreduces out of the chain of hops, which should matter for small problems |

The third is kept. With it, on four cores of a busy host, as medians of three:

| | Pool | Cooperating | oneTBB | MPI, spinning | MPI, napping |
|---|---|---|---|---|---|
| Medium, 2x2 | 10,000 | 9,410 | 10,200 | 15,000 | 13,400 |
| Medium, 4x1 | 12,700 | 11,000 | 16,600 | 10,800 | 19,900 |
| Tiny, 2x2 | 681 | 640 | 724 | 304 | 907 |
| Tiny, 4x1 | 785 | 896 | 1,060 | 282 | 838 |

One rank of four cores, with no messages, took 8,400 on the medium problem. With the tree, the old messaging and
the first design, the tiny problem had taken 1,230 on 2x2 and 900 on 4x1, and the spinning loop 420 and 249.

## Checking the answers

MPI adds the ranks' norms in another order, and LSQR amplifies that: after 40 iterations the residuals differed
in the sixth digit, and after 20 at most in the ninth. So a run is many solves of 20, each with new noise, and
seven digits must agree. The residual comes from a product with the model, since the recurrence's own estimate
would look right even if the model were wrong.
