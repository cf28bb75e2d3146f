#!/usr/bin/env bash
# A model-made test of the 10 s, on separate jobs, since timing matters. The way back to rank 0 has a queue of 1.5 s. It stalls once
# for 3.2 s while rank 0 sends eight records, which all arrive. Rank 1 is then stopped while rank 0 waits for a message from it, and
# rank 0 sends it one small record a few seconds later. The control has no stall.
# RELAY=1 puts a third rank between the two, and FAULT=cut then cuts rank 1 off instead. CLEARS=1 ends the queue before the fault.
# Heavy: its many jobs need steady timing
source "$(dirname "$0")/../harness/switches.sh"
cp "$here/paths.py" .
lab <<'END'
import signal
from paths import ways
count, relays, fault = 8, setting('RELAY', 0), setting('FAULT', 'stop')
queue_s, stall_s, rest_s = setting('QUEUE', 1.5), 0 if CONTROL else setting('STALL', 3.2), setting('REST', 0.2)
records, first_send, size = setting('RECORDS', 8), setting('SEND', 3.0), 2 + relays
network(size * count, round_trip=0.004)
jobs = [[Rank(r, size * j + r, LANDFALL_SIZE=str(size), LANDFALL_JOB_DIR=f'{os.getcwd()}/job{j}') for r in range(size)] for j in range(count)]
need(all(rank.result('join', 0, now() + 40).startswith('ok') for job in jobs for rank in job), 'a job did not start')
took = {}
def try_one(j):
    waiter, victim = jobs[j][:2]
    way_back = ways[size * j]
    def post(tag, length): victim.post('receive', 0, tag, length); waiter.post('send', 1, tag, length)
    def confirm(tag): need(waiter.result('send', tag, now() + 20) == 'ok', 'a send failed before the fault')
    if relays: cut(3 * j, 3 * j + 1)
    for tag in range(1, 30): post(tag, 4000); confirm(tag)
    for step in range(1, 21): way_back.delay = queue_s * min(1, step / 10); post(30 + step, 100); sleep(0.2)
    confirm(50)
    way_back.held_until = now() + stall_s
    for tag in range(100, 100 + records): post(tag, 3000); sleep(0.01)
    confirm(99 + records)
    if setting('CLEARS', 0): way_back.delay = 0.002
    sleep(rest_s)
    waiter.post('receive', 1, 200, 100)
    if fault == 'cut': ways[size * j + 1].loss = 1
    else: victim.process.send_signal(signal.SIGSTOP)
    failed_at = now()
    sleep(first_send + 0.3 * j)
    for each in range(setting('SENDS', 1)): sleep(setting('GAP', 0.2) if each else 0); waiter.post('send', 1, 201 + each, 100)
    waiter.result('receive', 200, failed_at + 20)
    took[j] = now() - failed_at
threads = [threading.Thread(target=try_one, args=[j]) for j in range(count)]
for thread in threads: thread.start()
for thread in threads: thread.join()
need(len(took) == count, 'a job did not get to the fault')
times = ', '.join(f'{took[j]:.1f}' for j in range(count))
if late := sum(each > 10 for each in took.values()): bug(f'{late} of {count} receives from a failed rank were pending after 10 s: {times}')
holds(f'all receives failed in time: {times}')
END
