# Padded trials passed a link that dropped the largest packets

**Found** by a model-made test of detours: find 10 of [its finds](../finds/record.md).

**Cause.** The padding was a fixed 9,216 bytes.

**Fix.** It follows the socket's segment size.

**Test.** `record/no_detour_with_a_large_mtu`. It also passed once each with MTUs of 16,000, 32,000 and 65,520
and a limit one byte lower.

**Wrong guesses.** A call back has no socket when its trial starts, so it kept the old padding and passed.
Four segments were too few at 65,520, where a segment is at first cut to half of the window.

**Cost.** With an MTU of over 32 KiB, a padded trial between hosts is 1 MiB each way.

Padding every trial fully drowned a link of 50 Mbit/s (`paths/padding_drowns_the_detour`). Full padding now
follows only after 9 KiB has passed, which costs one more search.
