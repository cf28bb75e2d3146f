#!/usr/bin/env bash
# Sourced by .ci/run, after it has filled `commands` with a command for each step's name.
# A lane is a list of steps that run in order. On a large machine, lanes run side by side.

declare -A commands
logs=build/ci

mapfile -t cores < <(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status | tr , '\n' |
  awk -F- '{ for (core = $1; core <= $NF; core++) print core }')
memory_gib=$(awk '/^MemTotal/ { print int($2 / 2^20) }' /proc/meminfo)

machine_is_large() { ((${#cores[@]} >= 24 && memory_gib >= 3 * ${#cores[@]})); }

# share_of_cores FROM_PERCENT TO_PERCENT prints that part of our cores, as a list for taskset.
# On a small machine one lane runs at a time, so it gets them all.
share_of_cores() {
  machine_is_large || set -- 0 100
  local first=$((${#cores[@]} * $1 / 100)) end=$((${#cores[@]} * $2 / 100)) IFS=,
  echo "${cores[*]:first:end-first}"
}

# choose_steps [STEP...] limits the run to those steps. Without any, all of them run.
choose_steps() {
  local known step
  mapfile -t known < <(printf '%s\n' "${!commands[@]}" | sort)
  chosen=("${@:-${known[@]}}")
  mkdir -p $logs
  for step in "${chosen[@]}"; do
    if [[ -z ${commands[$step]:-} ]]; then
      echo "There is no step '$step'. The steps are: ${known[*]}" >&2
      exit 2
    fi
    rm -f "$logs/$step".{log,passed}
  done
}

# run_step WRAPPER STEP
run_step() {
  local step=$2 began=$SECONDS verdict=FAILED words
  read -ra words <<<"$1 ${commands[$step]}"
  echo "=== $step started at $began s: ${words[*]}"
  # Bash has background jobs ignore these two signals, which some tests send to their children.
  if env --default-signal=INT,QUIT "${words[@]}" </dev/null &>"$logs/$step.log"; then
    verdict=passed
    touch "$logs/$step.passed"
  fi
  echo "=== $step $verdict in $((SECONDS - began)) s"
  grep -aE '^[0-9]+(% tests)? passed, ' "$logs/$step.log" || true
}

# start_lane WRAPPER STEP... runs each chosen step under the wrapper, which may be empty.
start_lane() {
  local step
  for step in "${@:2}"; do
    if [[ " ${chosen[*]} " == *" $step "* ]]; then run_step "$1" "$step"; fi
  done &
  machine_is_large || wait_for_lanes
}

wait_for_lanes() { wait; }

# A step counts as failed unless it left its mark, so one that no lane ran fails too.
report() {
  local step failed=()
  for step in "${chosen[@]}"; do
    [[ ! -e $logs/$step.passed ]] || continue
    failed+=("$step")
    echo "=== The end of $logs/$step.log, without its lines of progress"
    grep -avE '^\[[0-9]+/[0-9]+\] |^ +Start +[0-9]+: |Test +#[0-9]+: .* Passed ' "$logs/$step.log" |
      tail -n 300 || true
  done
  if ((${#failed[@]} > 0)); then
    # A reader who is shown only the last lines still learns what failed in each step.
    for step in "${failed[@]}"; do
      sed -n "/^The following tests FAILED/,\$s/^\t */$step: /p" "$logs/$step.log" | head -n 20 || true
    done
    echo "=== FAILED after $SECONDS s: ${failed[*]}"
    exit 1
  fi
  echo "=== All passed in $SECONDS s"
}

# Ctrl-C reaches the running steps by itself. This keeps their lanes from starting the next ones.
trap 'jobs -p | xargs -r kill; exit 130' INT
