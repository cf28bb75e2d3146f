#!/usr/bin/env bash
# A model-made test of the 10 s, on separate jobs of three hosts, since timing matters. Rank 0 streams records to rank 1 by way of
# rank 2, through a router's queue of 1.7 s. Rank 1 is then stopped. The control has a queue of 0.3 s.
# Heavy: its many jobs need steady timing to build up their queues
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
import signal
count, kbit, queue_s, first_stop = 12, 700, 0.3 if CONTROL else 1.95, 5
network(3 * count)
router = '02:00:00:00:09:09'
sh(None, f'ip link set switch0 address {router}; ip addr add 10.1.0.254/24 dev switch0')
sh(None, 'sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.switch0.send_redirects=0')
for host in range(3 * count):
    for step in 1, 2: sh(host, f'ip neigh replace {address(host // 3 * 3 + (host + step) % 3)} lladdr {router} dev eth0')
for host in range(3 * count): sh(host, 'sysctl -qw net.ipv4.tcp_wmem="4096 214000 214000"')
jobs = [[Rank(r, 3 * j + r, LANDFALL_SIZE='3', LANDFALL_JOB_DIR=f'{os.getcwd()}/job{j}') for r in range(3)] for j in range(count)]
need(all(rank.result('join', 0, now() + 40).startswith('ok') for job in jobs for rank in job), 'a job did not start')
took = []
def try_one(j):
    sender, receiver, _ = jobs[j]
    cut(3 * j, 3 * j + 1)
    def post(tag): receiver.post('receive', 0, tag, 4000); sender.post('send', 1, tag, 4000)
    post(1)
    need(sender.result('send', 1, now() + 20) == 'ok', 'a send failed before the fault')
    sh(None, f'tc qdisc replace dev port0-{3 * j + 2} root tbf rate {kbit}kbit burst 3k limit {int(kbit * 125 * queue_s)}')
    for tag in range(2, 601): post(tag)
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
