"""A rank that prints how many SIGTERMs have reached it within two seconds of the first."""

import signal

signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
print("up", flush=True)
count = 0
while signal.sigtimedwait({signal.SIGTERM}, 2 if count else 60):
    count += 1
print("got", count, flush=True)
