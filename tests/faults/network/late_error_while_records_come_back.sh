#!/usr/bin/env bash
# A model-made test of the 10 s, on six separate jobs of two hosts, since timing matters. Links carry 100 kbit/s, and no packet of over 1,000
# bytes reaches rank 1. Rank 0 sends it two records, which must fail in time. Rank 1 sends one back every 2 s. The control has fast links.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(12)
jobs = [[Rank(r, 2 * j + r, LANDFALL_SIZE='2', LANDFALL_JOB_DIR=f'{os.getcwd()}/job{j}') for r in (0, 1)] for j in range(6)]
def post(source, tag, size):
    for job in jobs: job[1 - source].post('receive', source, tag, size); job[source].post('send', 1 - source, tag, size)
need(all(rank.result('join', 0, now() + 30).startswith('ok') for job in jobs for rank in job), 'a job did not start')
for host in range(0 if CONTROL else 12): sh(host, 'tc qdisc replace dev eth0 root tbf rate 100kbit burst 16k latency 200ms')
for source, size in (0, 30000), (1, 4000):
    post(source, 1, size)
    need(all(job[source].result('send', 1, now() + 20) == 'ok' for job in jobs), 'a send failed before the fault')
sleep(1)
for j in range(6): block(2 * j, 2 * j + 1, what='meta length > 1000 drop')
for tag in range(100, 105):
    if tag < 102: post(0, tag, 30000)
    post(1, tag, 4000); sleep(2)
results = [job[0].result('send', 100, now()) for job in jobs]
need('ok' not in results, 'a record got through')
if late := sum('pending' in result for result in results): bug(f'{late} of 6 sends with no route were pending after 10 s')
holds('all sends failed in time')
END
