#!/usr/bin/env bash
# A model-made test of a short cut, on separate jobs of two hosts, since timing matters. The way back to rank 0 has a queue of 1.9 s.
# It drops everything for 2.5 s while rank 0 sends two records. The control has no cut.
# Known issue: sends failed after a cut .*the peer is lost
# Rare: it shows in a few jobs of each 16
# Heavy: its many jobs need steady timing
source "$(dirname "$0")/../harness/switches.sh"
cp "$here/paths.py" .
lab <<'END'
from paths import ways
count, queue_s, cut_s = 16, setting('QUEUE', 1.9), setting('CUT', 2.5)
network(2 * count, round_trip=0.004)
jobs = [[Rank(r, 2 * j + r, LANDFALL_SIZE='2', LANDFALL_JOB_DIR=f'{os.getcwd()}/job{j}') for r in range(2)] for j in range(count)]
need(all(rank.result('join', 0, now() + 40).startswith('ok') for job in jobs for rank in job), 'a job did not start')
results = []
def try_one(j):
    sender, receiver = jobs[j]
    way_back = ways[2 * j]
    def post(tag, length): receiver.post('receive', 0, tag, length); sender.post('send', 1, tag, length)
    def confirm(tag): need(sender.result('send', tag, now() + 20) == 'ok', 'a send failed before the fault')
    for tag in range(1, 30): post(tag, 4000); confirm(tag)
    for step in range(1, 21): way_back.delay = queue_s * min(1, step / 10); post(30 + step, 100); sleep(0.2)
    confirm(50)
    sleep(0.1 * j)
    way_back.loss = 0 if CONTROL else 1
    post(100, 3000); post(101, 3000)
    sleep(cut_s)
    way_back.loss = 0
    results.append(sender.result('send', 101, now() + 15))
threads = [threading.Thread(target=try_one, args=[j]) for j in range(count)]
for thread in threads: thread.start()
for thread in threads: thread.join()
need(len(results) == count, 'a job did not get to the fault')
if failed := [each for each in results if each != 'ok']: bug(f'{len(failed)} of {count} sends failed after a cut of {cut_s} s: {failed[0]}')
holds('all sends succeeded')
END
