#!/usr/bin/env bash
# After rank 3 of 4 has died, the next view's members make Collectives(view.channel(1)). Sources::any() must mean the members. In the control nobody dies.
source "$(dirname "$0")/../harness/stores.sh"
build_test groups
run -n 4 --min-ranks 3 -- ./test shrunk_view
verdict 4
