#!/usr/bin/env bash
# shellcheck disable=SC2034  # Other scripts read these variables.
# Exit status, restarts, Slurm, `status`, `top` and the alerts.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/base.sh"
control=${CONTROL#0}

# have N PATTERN: whether N files match.
have() { (($(compgen -G "$2" | wc -l) >= $1)); }

# make_hosts N: the hosts 198.18.5.1 to 198.18.5.N, which are the namespaces h1 to hN behind the ports
# v1 to vN of one bridge. fake-ssh starts their ranks there.
make_hosts() {
  mount -t tmpfs tmpfs /run && ip link add bridge0 up type bridge &&
    ip address add 198.18.5.100/24 dev bridge0 || broken "no bridge"
  for i in $(seq "$1"); do
    ip netns add h"$i" && ip link add v"$i" up master bridge0 type veth peer name eth0 netns h"$i" &&
      ip -n h"$i" address add 198.18.5."$i"/24 dev eth0 && ip -n h"$i" link set eth0 up &&
      ip -n h"$i" link set lo up || broken "no host $i"
  done
}

# Starts Prometheus on the ports 9300 to 9302, with $CHECKOUT's rules. Its clock runs 30 times as fast:
# each duration in the rules is divided by 30, and it scrapes each 0.5 s in place of 15 s.
start_prometheus() {
  command -v prometheus >/dev/null || broken "prometheus is missing: scripts/install-packages alerts"
  python3 -c 'import re, sys
units = {"s": 1000, "m": 60000, "h": 3600000}
print(re.sub(r"(?<=[\[: ])(\d+)([smh])\b", lambda m: f"{int(m[1]) * units[m[2]] // 30}ms", sys.stdin.read()))' \
    <"$CHECKOUT/examples/prometheus/alerts.yml" >alerts.yml || broken "no alert rules"
  cat >prometheus.yml <<END
global: {scrape_interval: 500ms, scrape_timeout: 500ms, evaluation_interval: 500ms}
rule_files: [alerts.yml]
scrape_configs: [{job_name: solver, static_configs: [{targets: ['127.0.0.1:9300', '127.0.0.1:9301', '127.0.0.1:9302']}]}]
END
  prometheus --config.file=prometheus.yml --storage.tsdb.path=data --web.listen-address=127.0.0.1:9090 2>prometheus.log &
  within 30 finds up || broken "Prometheus does not scrape: $(tail -n 1 prometheus.log)"
}

# finds QUERY: whether Prometheus finds a series.
finds() { curl --noproxy '*' -sG 127.0.0.1:9090/api/v1/query --data-urlencode "query=$1" | grep -q '"metric"'; }
fires() { finds "ALERTS{alertname='$1',alertstate='firing'}"; }

# lose_node NAME PID: inside scripts/with-slurm, the node loses power, with the task of that process.
lose_node() {
  local lost=("$(<"$SLURM_FOLDER/$1.pid")") pid=$2
  until lost+=("$pid"); [[ $(<"/proc/$pid/comm") == slurmstepd ]]; do pid=$(($(ps -o ppid= "$pid"))); done
  kill -s STOP "${lost[@]}" && kill -s KILL "${lost[@]}"
  scontrol update nodename="$1" state=down reason=lost  # As Slurm does after SlurmdTimeout.
}
# lose_whole_node NAME: the same with any batch script. Children die first, or the kernel would wake and signal the orphans.
lose_whole_node() {
  local own lost
  own=$(grep -lszx "SLURMD_NODENAME=$1" /proc/[0-9]*/environ | cut -d / -f 3 | paste -sd ,)
  mapfile -t lost < <(ps -o pid=,ppid= -p "$own" | xargs -n 1 echo | sort -nru)
  kill -s STOP "${lost[@]}" "$(<"$SLURM_FOLDER/$1.pid")"
  kill -s KILL "${lost[@]}" "$(<"$SLURM_FOLDER/$1.pid")"
  scontrol update nodename="$1" state=down reason=lost
}
# have_ended RANK...: whether the processes that the files pid.RANK name have.
have_ended() { for rank; do [[ -s pid.$rank && ! -e /proc/$(<"pid.$rank") ]] || return; done; }
queue_is_empty() { [[ -z $(squeue --noheader) ]]; }
export -f lose_node lose_whole_node have_ended queue_is_empty

# From Slurm 23.02, srun exits with 1 if a node of its step has failed. This gives any release that behaviour.
fail_steps_as_slurm_23() {
  mkdir -p slurm-23
  cat >slurm-23/srun <<END
#!/bin/bash
$(command -v srun) "\$@" 2>"$work/srun.log"
code=\$?
cat "$work/srun.log" >&2
grep -q 'Node failure on' "$work/srun.log" && code=1
exit \$code
END
  chmod +x slurm-23/srun
  PATH=$work/slurm-23:$PATH
}
