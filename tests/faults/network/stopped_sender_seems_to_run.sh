#!/usr/bin/env bash
# A model-made test of the 10 s, on separate jobs of two hosts, since timing matters. Both ranks stream records, through a router that
# queues up to 0.95 s each way. Rank 1 is then stopped. The control has fast links.
# Known issue: sends to a stopped rank were pending after 10 s
# Rare: a few jobs in 40 are late
# Heavy: its many jobs need steady timing to build up their queues
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
import signal
count, kbit, queue_s, first_stop = 40, 300, 0.95, 1.5
network(2 * count)
router = '02:00:00:00:09:09'
sh(None, f'ip link set switch0 address {router}; ip addr add 10.1.0.254/24 dev switch0')
sh(None, 'sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.switch0.send_redirects=0')
for host in range(2 * count): sh(host, f'ip neigh replace {address(host ^ 1)} lladdr {router} dev eth0')
jobs = [[Rank(r, 2 * j + r, LANDFALL_SIZE='2', LANDFALL_JOB_DIR=f'{os.getcwd()}/job{j}') for r in range(2)] for j in range(count)]
need(all(rank.result('join', 0, now() + 40).startswith('ok') for job in jobs for rank in job), 'a job did not start')
took = []
def try_one(j):
    sender, receiver = jobs[j]
    def post(tag):
        for source in 0, 1: jobs[j][1 - source].post('receive', source, tag, 4000); jobs[j][source].post('send', 1 - source, tag, 4000)
    post(1)
    need(sender.result('send', 1, now() + 20) == 'ok', 'a send failed before the fault')
    for host in [] if CONTROL else [2 * j, 2 * j + 1]:
        sh(None, f'tc qdisc replace dev port0-{host} root tbf rate {kbit}kbit burst 3k limit {int(kbit * 125 * queue_s)}')
    for tag in range(2, 200): post(tag)
    sender.post('send', 1, 600, 4000)
    if 'pending' not in sender.result('send', 600, now() + first_stop + 1.5 * j / count): return
    receiver.process.send_signal(signal.SIGSTOP)
    stopped_at = now()
    sender.result('send', 600, stopped_at + 15)
    took.append(now() - stopped_at)
threads = [threading.Thread(target=try_one, args=[j]) for j in range(count)]
for thread in threads: thread.start()
for thread in threads: thread.join()
need(len(took) == count, 'a send ended before the fault')
if late := sum(each > 10 for each in took): bug(f'{late} of {count} sends to a stopped rank were pending after 10 s, for up to {max(took):.1f} s')
holds(f'all sends failed within {max(took):.1f} s')
END
