# After 2^32 calls, a call could get the reply to another

**Found** by reading, in a model-made list of the counters that wrap in a week. No running job showed it, since that takes hours.

**Cause.** A process numbers all its calls with 32 bits, and a reply's tag is that number. At 500,000 calls a second they wrap after
2.4 hours. A call may wait for longer, as for a server that answers only at the next event. A new call to that rank with the same
number then has its receive behind the old one, so the old call gets the new one's reply, and succeeds.

**Fix.** A number that is still in use is passed over. One bit stands for each of 2^21 places, twice the limit on pending operations.

**Test.** `Wraps.NoCallGetsTheNumberOfOneThatIsStillPending`, with numbers of 16 bits.

**Cost.** Two more atomic operations for each call, and up to 256 KiB in a process that has made two million. Other messages pay nothing.
