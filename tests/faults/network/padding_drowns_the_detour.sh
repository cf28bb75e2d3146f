#!/usr/bin/env bash
# A model-made test of a detour. Three hosts of four ranks have links of 50 Mbit/s, with the MTU of IP over InfiniBand. The link between
# hosts 0 and 1 begins to drop large packets. A record each way between their ranks must get through host 2. The control has an MTU of 9,000.
source "$(dirname "$0")/../harness/switches.sh"
lab <<'END'
network(3, mtu=9000 if CONTROL else 65520)
need(not try_to_start(3, slots=4), 'the job did not start')
pairs = [pair for a in range(4) for b in range(4, 8) for pair in ((a, b), (b, a))]
for a, b in pairs: must_move(a, b, 4000)
for host in range(3): sh(host, f'tc qdisc replace dev eth0 root tbf rate {setting("MBIT", 50)}mbit burst 256k latency 50ms')
cut(0, 1, what='meta length > 1000 drop')
began = now()
for tag, (a, b) in enumerate(pairs, 100): ranks[b].post('receive', a, tag, 4000); ranks[a].post('send', b, tag, 4000)
failed = [r for tag, (a, b) in enumerate(pairs, 100) if (r := ranks[a].result('send', tag, began + 20)) != 'ok']
peak = max(int(Path(f'/proc/{r.process.pid}/status').read_text().split('VmHWM:')[1].split()[0]) for r in ranks.values()) >> 10
if failed: bug(f'{len(failed)} of {len(pairs)} records had a detour, and failed, and a rank took {peak} MiB: {failed[0]}')
holds(f'all arrived in {now() - began:.1f} s, and a rank took {peak} MiB')
END
