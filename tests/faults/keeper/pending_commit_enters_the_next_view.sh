#!/usr/bin/env bash
# V5: a model-made test. In each of 300 rounds, three ranks commit a number without waiting, and ask for the next view. There they
# commit that number with another note, which must succeed and reach the view after that. CONTROL=1: they wait for the first commit.
source "$(dirname "$0")/../harness/keepers.sh"
build recommit
scenario <<'END'
job = Job(3, folder=True)
job.keeper()
ranks = [Process(f"r{n}", job.hosts[n], ["./recommit"], {**job.rank_env, "LANDFALL_RANK": str(n)}) for n in range(3)]
answers = [rank.result("rounds", 150) for rank in ranks]
if any(answer.startswith("lost") for answer in answers): bug(f"{answers}")
need(all_ok(answers), f"the ranks ended with {answers}")
holds("every confirmed commit reached the next view")
END
