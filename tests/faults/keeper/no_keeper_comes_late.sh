#!/usr/bin/env bash
# V4. The keeper's host falls silent. Each rank's next_view must fail with no_keeper in 9 s, and 10 s are allowed here.
# CONTROL=1: the keeper's process is stopped, and its host still answers.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
sleep(1)
keeper.stop() if CONTROL else partition(ranks)
results = []


def ask(rank, delay):
    sleep(delay)
    began = time.monotonic()
    answer = rank.do("view", 30)
    results.append((round(time.monotonic() - began, 1), answer.split()[0]))


threads = [threading.Thread(target=ask, args=(rank, 0.9 * index)) for index, rank in enumerate(ranks)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
text = "next_view gave " + ", ".join(f"{answer} after {took} s" for took, answer in results)
holds(text) if all(took <= 10 and answer == "no_keeper" for took, answer in results) else bug(text)
END
