#!/usr/bin/env bash
# V6, F7: a model-made test. Ranks 0 and 1 are cut off from ranks 2 to 4, and all reach the keeper. Ranks 0 and 2 are paused in turn,
# each for 2 s in every 6 s (control: they are not). Ranks 2 to 4 must go on.
PAUSED=0,2 exec "$(dirname "$0")/recurring_pauses_hold_off_the_view.sh" "$@"
