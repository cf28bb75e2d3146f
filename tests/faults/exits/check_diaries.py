"""check_diaries.py: a model-made check of the diaries in this folder."""

import glob
from collections import defaultdict

from verdicts import bug, holds, need

Line = tuple[float, int, list[str]]
lines: defaultdict[str, list[Line]] = defaultdict(list)
for name in [*glob.glob("diary-*"), "faults"]:
    with open(name) as file:
        for text in file:
            if text.endswith("\n"):
                moment, verb, *rest = text.split()
                lines[verb].append((float(moment), int(name.partition("-")[2] or 0), rest))
run = {life: words[0] for _, life, words in lines["born"]}
pids = {words[1]: life for _, life, words in lines["born"]}
in_order = {life for _, life, words in lines["born"] if words[2] == "0"}
rank = {life: words[0] for _, life, words in lines["joined"]}
has_rival = "1" in run.values()
faults = [f"life {life}: wrong {' '.join(words)}" for _, life, words in lines["wrong"]]


def rule(is_kept: object, text: str) -> None:
    if not is_kept:
        faults.append(text)


sends = {words[0]: (life, words[1:]) for _, life, words in lines["send"]}
got: set[str] = set()
flows = defaultdict(list)
for _, life, (number, view, source, tag, size, place) in lines["got"]:
    rule(number not in got, f"message {number} came twice")
    got.add(number)
    sender, posted = sends.get(number, (0, []))
    if posted and "lasting=1" in lines["job"][0][2]:
        view = posted[0]
    rule(
        posted == [view, rank[life], tag, size] and rank[sender] == source,
        f"message {number} was not sent so",
    )
    flows[life, view, sender, tag].append((int(place), int(number)))
for flow, arrivals in flows.items():
    numbers = [each for position, each in sorted(arrivals) if position]
    rule(numbers == sorted(numbers), f"{flow} matched out of order")
    numbers = [each for _, each in arrivals]
    rule(flow[0] not in in_order or numbers == sorted(numbers), f"{flow} completed out of order")
holders = {(run[life], words[0], rank[life]): life for _, life, words in lines["view"]}
done = {life for _, life, _ in lines["done"]}
last_sent: dict[tuple[object, ...], int] = {}
for _, life, (number, code, delivery) in lines["sent"]:
    view, to, tag = sends[number][1][:3]
    if code == "ok":
        rule(
            number in got or holders.get((run[life], view, to)) not in done,
            f"send {number} succeeded, and never came",
        )
        rule(
            life not in in_order or last_sent.get((life, view, to, tag), 0) < int(number),
            f"send {number} completed late",
        )
        last_sent[life, view, to, tag] = int(number)
    elif delivery == "1":
        rule(number not in got, f"send {number} was {code} and not delivered, but came")
rule(
    len({words[0] for _, _, words in lines["sent"]}) == len(lines["sent"]), "a send completed twice"
)

agreed: dict[tuple[str, ...], list[str]] = {}
for _, life, words in lines["view"]:
    rule(agreed.setdefault(("view", run[life], words[0]), words) == words, f"two views {words[0]}")
saved = [
    (when, run[life], int(words[2])) for when, life, words in lines["saved"] if words[1] == "ok"
]
began = {(life, words[0]): when for when, life, words in lines["restore"]}
for end, life, words in lines["restored"]:
    if words[1] != "ok":
        continue
    rule(
        agreed.setdefault(("restore", run[life], words[0]), words) == words,
        f"restores differ in view {words[0]}",
    )
    finishers = {run[each] for when, each, _ in lines["finish"] if when < end}
    confirmed = max((step for when, _, step in saved if when < began[life, words[0]]), default=0)
    if words[2] == "2":
        rule(run[life] in finishers, "finished, with no finish")
    elif not finishers - {run[life]}:
        rule(
            int(words[3]) >= confirmed,
            f"life {life} restored step {words[3]} after {confirmed} was saved",
        )
first_finish = min((when for when, _, _ in lines["finish"]), default=1e18)
savers: dict[int, str] = {}
for when, saver, step in saved:
    rule(
        when > first_finish or savers.setdefault(step, saver) == saver,
        f"two runs saved step {step}",
    )
for _, life, words in lines["restored"] + lines["saved"] + lines["finished"]:
    text = " ".join(words)
    lacks_keeper = words[1] == "save_skipped" and "keeper" in text
    is_excused = lacks_keeper or (has_rival and "another run" in text)
    failures = ("bad_checkpoint", "try_again", "save_skipped", "invalid_argument")
    rule(words[1] not in failures or is_excused, f"life {life}: {text}")
rule(has_rival or done, "nobody finished")
rule(has_rival or not done or not glob.glob("saves/checkpoint-[1-9]*"), "finish left a checkpoint")
failed = {life for _, life, _ in lines["failed"]}

# The final commit was made in the view whose finish succeeded. If none did, it was made between
# the first call of finish and the first view to learn of it.
killed = {pids.get(words[0]) for _, _, words in lines["killed"]}


def views_of(verb: str, *result: str) -> list[int]:
    return [
        int(words[0])
        for _, life, words in lines[verb]
        if run[life] == "0" and tuple(words[1 : 1 + len(result)]) == result
    ]


def members_of(number: int) -> set[int]:
    return {life for key, life in holders.items() if key[:2] == ("0", str(number))}


began_in = min(views_of("finish"), default=1 << 64)
learnt_in = min(views_of("restored", "ok", "2"), default=1 << 64)
between = [each for each in views_of("view") if began_in <= each <= learnt_in]
last_views = [members_of(each) for each in views_of("finished", "ok") or between]
may_lack_results = any(lives - done or lives & killed for lives in last_views)
lacks_results = any(members_of(each) - done for each in views_of("finished", "ok"))

for _, _, (name, status, pid) in lines["status"]:
    if name == "launcher0":
        rule(status != "0" or not lacks_results, "status 0, with a rank lost after the last commit")
        if may_lack_results and status in ("137", "1"):  # That rank was killed, or retired.
            continue
    is_explained = pids.get(pid) in failed or (has_rival and status in ("8", "9"))
    rule(
        status in ("0", "-9") or (is_explained and status != "None"),
        f"{name} (life {pids.get(pid)}) has status {status}",
    )

need(lines["send"], "nothing was sent")
counts = ", ".join(
    f"{len(lines[verb])} {verb}" for verb in ("send", "get", "collective", "save", "view")
)
summary = f"{' '.join(lines['job'][0][2])}; {' '.join(words[0] for _, _, words in lines['fault'])}; {counts}"
if faults:
    bug(f"{len(faults)} faults: {'; '.join(faults[:3])} ({summary})")
holds(summary)
