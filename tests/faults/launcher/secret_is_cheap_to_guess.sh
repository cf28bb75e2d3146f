#!/usr/bin/env bash
# I7. A secret may be text that a person has typed. So two plain hashes must not be enough to check a guess at it against a
# recorded handshake. This records `landfall status` on a job of its own. CONTROL=1: the guess is wrong.
source "$(dirname "$0")/../harness/graphs.sh"
build program
(umask 077 && printf 'seismic survey 12' >secret)
echo 127.0.0.1:24600 >hosts && echo 127.0.0.1:24601 >>hosts
export LANDFALL_HOSTS=$work/hosts LANDFALL_SECRET_FILE=$work/secret LANDFALL_JOB_ID=survey LANDFALL_SIZE=2
for rank in 0 1; do LABEL=mine LANDFALL_RANK=$rank ./program wait >>job.log 2>&1 & done
within 20 landfall status >/dev/null || broken "the job did not start"
strace -f -xx -s 200 -e trace=%network,read,write -o calls landfall status >/dev/null || broken "status failed"
steps <<'END'
import re
from hashlib import blake2b

seen = [bytes.fromhex(text.replace("\\x", "")) for text in re.findall(r'"((?:\\x..)+)"', open("calls").read())]
nonces = [data[8:24] for data in seen if len(data) == 32 and data.startswith(b"LANDFALL")]
greetings = [data for data in seen if len(data) == 160]
need(nonces and greetings, "no handshake was recorded")
key = blake2b(b"seismic survey 13" if CONTROL else b"seismic survey 12", digest_size=32).digest()
if any(blake2b(g[:128] + n + bytes(16), key=key, digest_size=32).digest() == g[128:] for g in greetings for n in nonces):
    bug("two plain hashes confirm the secret from a recorded handshake")
holds("the guess was not confirmed")
END
