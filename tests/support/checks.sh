#!/usr/bin/env bash
# Sourced by the test scripts. It moves to an empty folder that goes when the script ends.
set -euo pipefail

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
# A project that is built in it finds its objects of the last run, whose folder had another name.
export CMAKE_CXX_COMPILER_LAUNCHER=ccache
export CCACHE_BASEDIR=$work CCACHE_NOHASHDIR=1

fail() {
  echo "FAILED: $*" >&2
  exit 1
}

# expect_line FILE PATTERN
expect_line() { grep -qE -- "$2" "$1" || fail "no line matches '$2' in:"$'\n'"$(cat "$1")"; }

# Runs each named function, which ends the script if it fails.
run_checks() {
  for check in "$@"; do
    "$check"
    echo "ok: $check"
  done
  echo "$# passed, 0 failed"
}
