#!/usr/bin/env bash
# Follows a page of the manual as its reader would: in the source folder, with Landfall installed, and with the hosts
# node1 to node8 in reach of ssh. manual_pages.py says how a page marks its blocks.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/hosts.sh"

make_nodes() {
  make_hosts 8
  { echo 127.0.0.1 localhost; for i in {1..8}; do echo "198.18.5.$i node$i"; done; } >etc-hosts
  mkdir bin && cat >bin/ssh <<'END'
#!/bin/bash
while [[ $1 == -o ]]; do shift 2; done
exec ip netns exec "h${1#node}" unshare --uts sh -c "hostname $1; cd; ${*:2}"
END
  chmod +x bin/ssh && mount --bind etc-hosts /etc/hosts || broken "the hosts have no names"
  export PATH=$work/bin:$PATH HOME=$work
}

# follow PAGE: a path from the checkout.
follow() {
  make_nodes
  ln -s "$CHECKOUT/examples" .
  steps manual_pages <<<"follow('$1')"
}
