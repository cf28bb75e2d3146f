# Halving the manual

## The problem

README.md and docs/ had 78,800 words, because each fix had added a sentence for its special case. In a model-made trial, a new user
needed 27,000 of them for a first campaign. A model-made review found sentences that a network engineer could not understand, five words
with two meanings each, and the keeper explained on five pages.

## Where each kind of fact went

| Kind | Now | Why |
|---|---|---|
| How to do something | A guide that is read in order | No page led from a first program to a cluster |
| The rules of one call | Its header | They stood in two places, which had drifted apart |
| Promises, limits, options, commands and formats | The reference, each once | The promises kept their wording, so that none is weakened |
| Invariants and their reasons | The internals | |
| The exact conditions and tuned constants of a mechanism | Only the code | The pages restated them, and each change outdated one |
| Figures of earlier releases | [all-figures.md](all-figures.md) and [figures-before-0.6.md](figures-before-0.6.md) | |

Leaving out the rarer rules would have met the aim of 14,000 words for the reference. They are limits that still hold, so they stayed,
and it has about 16,000.

## Testing the guide

| Way | Verdict |
|---|---|
| Keep a copy of each command in a test | The copy passes while the page is wrong |
| Generate the pages from tested files | The pages could no longer be edited or read in the checkout |
| Cut the blocks from the page, and run them | Chosen. A block that nothing checks fails the test |

The first runs found that `landfall trace` fails on the stuck job that the page had started, and that `landfall status` can still see
ranks joining just after `--detach` has returned. `bench/redraw` had been failing since the fat rank's trials were saved, for want of a
section to put them in.
