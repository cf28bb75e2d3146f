#!/usr/bin/env bash
# As stopped_restart_holds_the_nodes.sh, but the script itself is not stopped. It waits for a child that is.
STOP="sh -c 'kill -s STOP \$\$'" exec "$(dirname "$0")/stopped_restart_holds_the_nodes.sh" "$@"
