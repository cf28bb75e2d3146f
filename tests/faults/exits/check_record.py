"""check_record.py: a model-made check of the record in this folder. Exits 0 if every rule holds, and 41 if one is broken."""

import array
import os
import sys
from collections import Counter, defaultdict

NEVER = 1 << 62
COLLECTIVES = ("barrier", "allreduce", "reduce_scatter", "all_gather", "reduce", "multicast")


class Line:
    __slots__ = ("fields", "life", "text", "time", "verb")

    def __init__(self, life: int, text: str) -> None:
        time, self.verb, *rest = text.partition(" #")[0].split()
        self.life, self.text, self.time = life, text.strip(), int(time)
        self.fields = dict(word.split("=") for word in rest)

    def __getitem__(self, name: str) -> int:
        return int(self.fields[name])

    def is_ok(self) -> bool:
        return self.fields["code"] == "ok"


checked: Counter[str] = Counter()
broken: Counter[str] = Counter()
seen: Counter[str] = Counter()
by_verb: defaultdict[str, list[Line]] = defaultdict(list)


def rule(name: str, holds: bool, *lines: Line) -> bool:
    checked[name] += 1
    if not holds:
        broken[name] += 1
        if broken[name] <= 2:
            print("BROKEN", name, *(f"\n    life {line.life}: {line.text[:330]}" for line in lines))
    return holds


def read(life: int, path: str) -> None:
    if not os.path.exists(path):
        return
    with open(path, errors="replace") as texts:
        for text in texts:
            if text.endswith("\n") and text[0].isdigit():
                line = Line(life, text)
                by_verb[line.verb].append(line)


read(0, "faults")
rank_of = {line["life"]: line["rank"] for line in by_verb["start"]}
for each_life in rank_of:
    read(each_life, f"life-{each_life}")
job, over = by_verb["job"][0], by_verb["over"][0]
joined = {line.life: line for line in by_verb["joined"]}
name_of = {life: f"{line['rank']}.{line['generation']}" for life, line in joined.items()}
life_named = {name: life for life, name in name_of.items()}
ended = {line["life"]: line for line in by_verb["end"]}
posts = {line["id"]: line for line in by_verb["post"]}
results: dict[int, Line] = {}
by_kind: defaultdict[str, list[tuple[Line, Line]]] = defaultdict(list)
for result in by_verb["done"]:
    rule(
        "M1 no request completes twice", results.setdefault(result["id"], result) is result, result
    )
    by_kind[posts[result["id"]].fields["kind"]].append((posts[result["id"]], result))
views = [done for _, done in by_kind["next_view"] if done.is_ok()]
members = {view["number"]: view.fields["members"].strip(",").split(",") for view in views}
successor = {
    life: min(
        (
            other.time
            for other in joined.values()
            if other["rank"] == line["rank"] and other["generation"] > line["generation"]
        ),
        default=NEVER,
    )
    for life, line in joined.items()
}
# A process is a rank until it is replaced, or a view has begun without it.
is_rank_until = {
    life: min(
        [
            successor[life],
            *(
                view.time
                for view in views
                if name not in members[view["number"]]
                and view["number"]
                > min((number for number in members if name in members[number]), default=NEVER)
            ),
        ]
    )
    for life, name in name_of.items()
}


def check_processes() -> None:
    closed = {line.life for line in by_verb["closed"]}
    # These exit with sends in flight, whose failures nothing else could report.
    exiting = {line["life"] for line in by_verb["exit_with_0"]}
    for line in by_verb["start"]:
        end = ended.get(line["life"])
        if rule("M14 close returns", end is not None, line) and end:
            rule(
                "no process crashes",
                end["status"] in (0, 3)
                or (end["status"] == 79 and line["life"] in exiting)
                or (end["status"] == -9 and end["doomed"] == 1),
                end,
            )
    for number, post in posts.items():
        if post.life in closed:
            rule("M1 every request completes", number in results, post)
    for life, line in joined.items():
        rule("B4 each process has a generation of its own", life_named[name_of[life]] == life, line)
    for line in by_verb["shrunk"]:
        rule("V7 the job goes on without a dead rank", line["recovered"] == 1, line)
    harmed = {line["life"] for line in by_verb["pause"] + by_verb["cut"]}
    for _, line in by_kind["next_view"]:
        if line.fields["code"] == "replaced":
            has_a_rival = any(
                start["life"] != line.life
                and start["rank"] == rank_of[line.life]
                and start.time < line.time
                and ended.get(start["life"], over).time > joined[line.life].time
                for start in by_verb["start"]
            )
            rule(
                "V6 only a paused or cut rank is retired", has_a_rival or line.life in harmed, line
            )
    # Two faults at a time may take every rank, and that ends a job.
    last_words = {**ended, **{line.life: line for line in by_verb["closing"]}}
    has_died_out = any(
        all(last_words.get(life, over).time < line.time for life in joined)
        for line in by_verb["join_failed"]
    )
    if job.fields.get("profile") == "hiccups":
        for line in by_verb["done"]:
            rule(
                "F7 a hiccup fails nothing",
                line.fields["code"] not in ("peer_lost", "revoked") or line.time > over.time,
                line,
            )
    rule("V8 the healed job works again", over["recovered"] == 1 or has_died_out, over)
    for line in by_verb["got"] + by_verb["block"] + by_verb["done"]:
        if "good" in line.fields:
            rule("B1/S1/L2/K4 the bytes are right", line["good"] == 1, line)
    for line in by_verb["done"]:
        rule(
            "M6/L11 a valid request is not called invalid",
            line.fields["code"] not in ("invalid_argument", "too_large", "no_room"),
            line,
        )


def check_messages() -> None:
    arrivals: dict[int, Line] = {}
    last: dict[tuple[int, ...], Line] = {}
    shut_out: dict[tuple[int, int], int] = {}
    for view in sorted(views, key=lambda view: -view["q"]):
        for life, name in name_of.items():
            if name not in members[view["number"]] and any(
                name in them for number, them in members.items() if number < view["number"]
            ):
                shut_out[view.life, life] = view["q"]
    for got in sorted(by_verb["got"], key=lambda line: line["q"]):
        send, done = posts.get(got["name"], got), results.get(got["name"])
        if not rule(
            "B1 an arrival is of a send to it",
            send is not got
            and rank_of[send.life] == got["peer"]
            and send["peer"] == rank_of[got.life]
            and all(send.fields[name] == got.fields[name] for name in ("view", "tag", "size")),
            got,
            send,
        ):
            continue
        rule("B1 nothing arrives twice", arrivals.setdefault(got["name"], got) is got, got)
        key = (send.life, got.life, got["view"], got["tag"])
        rule(
            "B2 arrivals keep their order",
            last.get(key, got)["name"] <= got["name"],
            last.get(key, got),
            got,
        )
        last[key] = got
        if got["at"] < is_rank_until[got.life]:
            rule(
                "I1 nothing arrives from a replaced process",
                got["at"] < successor[send.life],
                got,
                send,
            )
        rule(
            "V3 only members are heard",
            got["q"] < shut_out.get((got.life, send.life), NEVER),
            got,
            send,
        )
        if done and done.is_ok():
            rule(
                "M2 a send succeeds after its receive is queued", got["at"] <= done["at"], got, done
            )
        elif done:
            rule("M3 what is not_delivered never arrives", done["delivery"] == 2, got, done)
    unrun: defaultdict[int, list[int]] = defaultdict(list)
    for life in ended:
        if life in joined:
            with open(f"jobs-{life}", "rb") as jobs:
                unrun[rank_of[life]] += filter(None, array.array("q", jobs.read()))
    rejected = {line["name"] for line in by_verb["reject"]}
    last.clear()
    for send, done in sorted(by_kind["send"], key=lambda pair: (pair[1]["at"], pair[1]["q"])):
        if done.is_ok():
            # Only a job that was queued while the send was pending, and died unrun, can stand for its arrival.
            excuses = (
                []
                if send["id"] in arrivals
                else [time for time in unrun[send["peer"]] if send.time <= time <= done["at"]]
            )
            if excuses:
                unrun[send["peer"]].remove(min(excuses))
                seen["died queued"] += 1
            rule(
                "B1 a successful send was received",
                send["id"] in arrivals or bool(excuses),
                send,
                done,
            )
        if done.fields["code"] == "rejected":
            rule("M12 only a rejected offer gives rejected", send["id"] in rejected, send, done)
        if done.fields["code"] != "cancelled":
            key = (send.life, send["peer"], send["view"], send["tag"])
            rule(
                "M4 sends complete in order",
                last.get(key, done)["id"] <= done["id"],
                last.get(key, done),
                done,
            )
            last[key] = done


def check_store() -> None:
    withdrawn = {line["name"]: line.time for line in by_verb["withdrawn"]}
    for block in by_verb["block"]:
        source, get = posts.get(block["name"], block), posts[block["id"]]
        if rule(
            "S1 a block is its key's",
            source is not block
            and rank_of[source.life] == block["peer"]
            and source["view"] == get["view"]
            and (source["key"], source["size"]) == (block["key"], block["size"]),
            block,
            source,
        ):
            rule(
                "S3 no get gives a block withdrawn before it",
                get.time < withdrawn.get(block["name"], NEVER),
                get,
                block,
            )
            if block["at"] < is_rank_until[block.life]:
                rule(
                    "S3/I1 no get gives a replaced owner's block",
                    block["at"] < successor[source.life],
                    get,
                    block,
                )


def check_collectives() -> None:
    entered = {
        (post["group"], name_of[post.life]): post.time
        for post in posts.values()
        if "group" in post.fields
    }
    for kind in COLLECTIVES:
        for post, done in by_kind[kind]:
            needs_all = kind not in ("reduce", "multicast") or post["root"] == rank_of[post.life]
            needed = [
                name
                for name in members[post["view"]]
                if needs_all or name.startswith(f"{post['root']}.")
            ]
            if done.is_ok():
                rule(
                    "L1 a collective waits for its members",
                    all(entered.get((post["group"], name), NEVER) < done.time for name in needed),
                    post,
                    done,
                )


def check_history() -> None:
    first: dict[int, Line] = {}
    last: dict[int, int] = {}
    for view in views:
        other = first.setdefault(view["number"], view)
        rule(
            "V1 a view is the same on all",
            all(view.fields[name] == other.fields[name] for name in ("members", "name")),
            view,
            other,
        )
        rule(
            "V1 a process is in its views, whose numbers rise",
            name_of[view.life] in members[view["number"]]
            and view["number"] > last.get(view.life, 0),
            view,
        )
        last[view.life] = view["number"]
    for name in life_named:
        numbers = [number for number in members if name in members[number]]
        rule(
            "V6 nobody comes back",
            all(
                name in members[number]
                for number in members
                if numbers and min(numbers) < number < max(numbers)
            ),
        )
    next_views = {(view.life, view["number"] - 1): view for view in views if view["number"] > 1}
    for post, done in by_kind["send"] + by_kind["receive"]:
        if view_after := next_views.get((post.life, post["view"])):
            rule(
                "V3 old requests complete before the next view",
                done["q"] < view_after["q"],
                done,
                view_after,
            )
    saves = by_kind["save"] + by_kind["commit"]
    tried = {0} | {
        post["name"] for post in posts.values() if post.fields["kind"] in ("save", "commit")
    }
    starts = (
        [(view["number"], view) for view in views]
        if job.fields["kept"] == "commits"
        else [(post["view"], done) for post, done in by_kind["restore"] if done.is_ok()]
    )
    safe: dict[
        int, Line
    ] = {}  # For each view, the latest state that was confirmed or restored in it.
    for number, line in starts + [(post["view"], post) for post, done in saves if done.is_ok()]:
        safe[number] = max(safe.get(number, line), line, key=lambda each: each["name"])
    refused = {post["name"]: done for post, done in by_kind["commit"] if done["delivery"] == 1}
    first.clear()
    for number, line in starts:
        newest = max(
            (each for view, each in safe.items() if view < number),
            key=lambda each: each["name"],
            default=line,
        )
        rule("K1/V5 nothing confirmed is lost", line["name"] >= newest["name"], newest, line)
        rule(
            "K1/V5 all start from one state that was saved",
            line["name"] in tried and first.setdefault(number, line)["name"] == line["name"],
            line,
        )
        rule(
            "V5 a refused commit does not count",
            line["name"] not in refused,
            line,
            refused.get(line["name"], line),
        )
    # One that closed or exited by itself has handed its copies over, and so excuses nothing.
    harmed = {line["life"] for line in by_verb["pause"] + by_verb["cut"]}
    harmed |= {life for life, end in ended.items() if end["status"] < 0}
    for post, done in by_kind["restore"]:
        holders = members.get(max((view for view in safe if view < post["view"]), default=0), [])
        gone = {
            int(name.split(".")[0])
            for name in set(holders) - set(members[post["view"]])
            if name not in life_named or life_named[name] in harmed
        }
        lost_hosts = {line["host"] for line in by_verb["start"] if line["rank"] in gone}
        may_be_lost = job.fields["kept"] == "memory" and len(lost_hosts) > 1
        rule(
            "K2 a checkpoint outlives one host",
            done.fields["code"] not in ("bad_checkpoint", "try_again") or may_be_lost,
            post,
            done,
        )


def check_deadlines() -> None:
    paused: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
    for line in by_verb["pause"]:
        paused[line["life"]].append(
            (
                line.time,
                min(
                    each.time
                    for each in by_verb["resume"]
                    if each["life"] == line["life"] and each.time > line.time
                ),
            )
        )
    death = {
        number: min(
            (ended[life_named[name]].time for name in names if life_named.get(name) in ended),
            default=NEVER,
        )
        for number, names in members.items()
    }
    limit = job["timeout"] * 5 // 3
    for number, post in posts.items():
        done, kind = results.get(number), post.fields["kind"]
        end = done["at"] if done else ended.get(post.life, over).time
        if end - post.time < limit or kind in ("next_view", "commit", "publish"):
            continue
        start = max(post.time, death[post["view"]]) if post["view"] else post.time
        waited = (
            end
            - start
            - sum(max(0, min(end, stop) - max(start, begin)) for begin, stop in paused[post.life])
        )
        if post["view"] and kind != "save":
            rule(
                "B3 a dead member fails its view's requests in time",
                waited < limit,
                post,
                done or post,
            )
        else:
            rule("B3 no request hangs", waited < 3 * limit, post, done or post)


for check in (
    check_processes,
    check_messages,
    check_store,
    check_collectives,
    check_history,
    check_deadlines,
):
    check()
for each_kind, pairs in by_kind.items():
    seen["collective" if each_kind in COLLECTIVES else each_kind] += sum(
        done.is_ok() for _, done in pairs
    )
seen.update(
    {
        "lives": len(rank_of),
        "views": len(members),
        "faults": len(by_verb["fault"]),
        "slow pages": len(by_verb["slow_page"]),
    }
)
seen.update(f"trap {line['point']}" for line in by_verb["trap"])
seen.update(
    {
        f"pushes by {place}": sum(line[place] for line in by_verb["pushes"])
        for place in ("idle", "job")
    }
)
print("COUNTS", dict(seen))
print(
    f"BUG: {dict(broken)}"
    if broken
    else f"OK: {sum(checked.values())} checks of {len(checked)} rules",
    "in",
    job.text.partition("# ")[2],
)
sys.exit(41 if broken else 0)
