#!/usr/bin/env bash
# Sourced with the install prefix as $1.
source "$(dirname "$0")/../harness/graphs.sh"

# start_stages RANKS SPARE...: starts a script of two stages, with a host for each rank and these lines for the spare
# hosts. The script skips a stage that it has finished, as joining.md says it must, and waits after it while ./hold exists.
start_stages() {
  chain graph.csv "$1" 300
  cat >stages <<'END'
echo $$ >"script.$LANDFALL_RANK"
for stage in one two; do
  [ -e "done.$stage.$LANDFALL_RANK" ] && continue
  LANDFALL_STAGE=$stage landfall replay graph.csv --json --workers 1 --checkpoint-every 0.1 || exit
  touch "done.$stage.$LANDFALL_RANK"
  while [ -e hold ]; do sleep 0.1; done
done
END
  make_hosts $(($1 + $# - 1))
  { seq -f 198.18.5.%g "$1" && printf '198.18.5.%s\n' "${@:2}"; } >hosts
  touch hold
  LANDFALL_JOIN_TIMEOUT=8s start out --hosts hosts --remote-start "$here/../launcher/fake-ssh" \
    --spare-hosts $(($# - 1)) -- sh stages
}

judge_stages() {
  rm -f hold
  wait "$job"
  local code=$? reports
  show out
  reports=$(grep -c '"digest"' out)
  ((code == 0 && reports == 2)) ||
    bug "status $code, and $reports of 2 stages ran: $(grep -Em 1 -o 'rank .* waited.*|port .* in use.*' out)"
  holds "both stages ran"
}

listens_on() { [[ $(ip netns exec "h$1" ss -Hltn) ]]; }
