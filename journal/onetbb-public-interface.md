# The oneTBB adapter on oneTBB's public interface

## The problem

Each callback had been given a task and a context of its own, so that it could wait for later callbacks and cancel
without harm to others. That needed oneTBB's private task types and the layout of its contexts, which any release
may change. It also took a job from 90 ns to 420.

## Options

| Design | Verdict |
|---|---|
| Keep the private types, and make them cheaper | Not built. The lock and the context for each job are the design, and the dependence on one layout stays |
| `task_arena::enqueue` alone | It was the first adapter. A thread that waits inside a task, or has tasks of its own, never takes an enqueued one, so a busy arena starves its callbacks |
| **Runners as the bodies of a flow graph node with a priority** | Chosen. That is the one public way to a task which threads look for between any two others. An enqueued task only wakes the arena |

## Figures

Two million empty jobs, pushed in batches of 1,000 by one thread, on four cores of a busy shared host with oneTBB 2021.8.
Wall-clock ns a job, in three alternating runs:

| Workers | Private types | Public interface |
|---|---|---|
| One | 683, 663, 669 | 108, 92, 82 |
| Three | 1,930, 1,857, 1,797 | 283, 279, 281 |

With three workers the jobs are still taken one at a time under a lock, so that a long callback holds up no other.

## What it rules out

- oneTBB takes no prioritised task while it is inside one. So a callback that waits for a later callback needs another
  thread, or `tbb::task::suspend`. In return callbacks never nest, and the spare stacks and the doubling delays are gone.
- All callbacks share the graph's context. Cancelling it would cut short the algorithms of other callbacks, with
  wrong results, so the adapter ends the process when it sees that.
