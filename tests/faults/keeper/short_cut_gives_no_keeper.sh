#!/usr/bin/env bash
# A model-made test of F7 and V4. Rank 0 is cut off for 4.6 s, just as all ranks call next_view (or CALL="commit 2").
# That must cost only time. The hosts repeat a SYN after 1 and 3 s, as Linux does before 6.5.
# CONTROL=1: no cut. OWN_SYNS=1 keeps the timing of this kernel, with which it passes from 6.5 on.
source "$(dirname "$0")/../harness/keepers.sh"
steps keeper_lab launched_jobs <<'END'
timeout, call = float(os.environ.get("TIMEOUT", 6)), os.environ.get("CALL", "view")
job = Job(3, LANDFALL_PEER_TIMEOUT=timeout)
for host in [] if os.environ.get("OWN_SYNS") else job.hosts:
    sh(" ".join(host.command("sysctl", "-eqw", "net.ipv4.tcp_syn_linear_timeouts=0")))  # Of that namespace alone.
job.keeper()
ranks = job.start()
must(ranks, "view")
sleep(0.3)
must(ranks, "commit 1")
sleep(0.4)  # Between two regular reports.
began = time.monotonic()
if not CONTROL:
    sh(f"ip link set {job.hosts[0].name} nomaster")
keys = [rank.post(call) for rank in ranks]
sleep(float(os.environ.get("CUT", 4.6)))
sh(f"ip link set {job.hosts[0].name} master net")
lasted = time.monotonic() - began
need(lasted < timeout * 5 / 6, f"the cut took {lasted:.2f} s")
answers = [ranks[0].result(keys[0], 10)]
answers += [rank.result(key, 5) for rank, key in zip(ranks[1:], keys[1:]) if all_ok(answers)]
if not all_ok(answers):
    bug(f"after a cut of {lasted:.2f} s, `{call}` gave: {[answer[:90] for answer in answers]}")
holds(f"`{call}` succeeded on all ranks")
END
