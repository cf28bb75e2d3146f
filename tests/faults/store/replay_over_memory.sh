#!/usr/bin/env bash
# Rank 2 uses 200 tiles of 4 MB that are relayed, and then 200 that are sent to it alone, one for each task. With --memory 256MiB it may
# take that, a quarter more, half for relays, and 32 MiB for all else. The control has only the relayed tiles.
source "$(dirname "$0")/../harness/stores.sh"
awk -v sent=$((CONTROL ? 0 : 200)) 'BEGIN { print "task,rank,work_us,bytes,inputs"; t = 0
  for (i = 0; i < 200; i++) { tile = t; print t++ ",0,100,4000000,"; for (r = 1; r < 4; r++) print t++ "," r "," (r == 2 ? 12000 : 100) ",8," tile }
  for (i = 0; i < sent; i++) { tile = t; print t++ ",1,100,4000000,"; print t++ ",2,12000,8," tile } }' >graph.csv
peak=$(timeout 100 landfall replay graph.csv --workers 1 --memory 256MiB --no-simulate --json 2>>out | grep -o '"peak_rss_mb": *[0-9]*' | tr -dc 0-9)
[[ $peak ]] || broken "the replay gave no report"
echo "$( ((peak <= 480)) && echo HOLDS || echo BUG) with --memory 256MiB, a rank takes $peak MiB" >>out
verdict
