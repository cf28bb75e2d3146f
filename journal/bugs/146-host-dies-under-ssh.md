# `run --hosts` waited for ever for a host that had died

**Found by.** A model-made test written from public reports about other libraries.

**How it showed.** After a host lost power the launcher said nothing for the 90 s that were watched.

**Cause.** It learns of an end only from ssh, which sends nothing on an idle connection.

**Fix.** The default ssh command sends keep-alives, and gives up after five peer timeouts, 30 s at least. A
`--remote-start` of the user's own is left as it is.

**Test.** `RunOnHosts.TellsSshToNoticeAHostThatHasDied` checks the options. It was seen to fail on the
released code. With a real sshd the launcher ended after 30 s, in one run.

**Cost.** A host that is out of the launcher's reach for 30 s fails its ranks, even if they reach each other.
That is why the limit is not 10 s.

A model-made test found that each restart on such a host then waited 134 s for TCP to give up, since keep-alives start only once ssh has
connected. The default command now has a `ConnectTimeout` of the same 30 s.
