# Nine parsers had no fuzzer

**Found** in the record of 0.4, whose manual said "each parser".

**Cause.** These read only what has a sound checksum and, but for HTTP, comes from a member or the job's own files. So they trusted it.

**Fix.** Each has a fuzzer now. The `fuzz` preset also has `_GLIBCXX_ASSERTIONS`, since AddressSanitizer misses an index that stays within an object.

| Fuzzer | Found | Test |
|---|---|---|
| `part` | A part's indices were followed out of bounds | `PartFile.ThatContradictsItself…` |
| `part` | So was a position on which two parts disagree | The fuzzer only |
| `resume` | A digest of under 8 bytes was read whole | `SavedState.RefusesADigestOfAnotherSize` |
| `collectives` | A place in a sum's tree could have any number of children: 18 GB were asked for | `Nonsense.OfAPlace…` |
| By reading | A multicast's receiver trusted the root's size. A contributor could be made its own parent, and write to lent values | `Nonsense.*` |
| `saving` | A census's seat was used as an index | The fuzzer only |
| `gathering` | A roster with a rank out of place was taken | `HostsFile.IgnoresARoster…` |
| `status` | A rank outside the job was used as an index | `Diagnosis.RefusesAReport…` |
| `metrics`, `roll_call`, `relay` | Nothing | |

[Checks of 0.5](../checks-of-0.5.md) has the runs. `collectives` and `saving` start real nodes for each input, so they try only a few a second.

**Wrong guesses.** The first fix of `status` skipped the bad send, and the search for circles then failed on the same report. Now the one reader of
ranges refuses it. Three alarms were the fuzzers' own: libFuzzer's timer interrupted a `recv`, a rule for the roll call was not one that it keeps, and a
changed name in a handover stalls the leaver until its heir closes. A member that lies can stall its job, which the fuzzers allow.

**Left.** nlohmann's conversion of 1e300 to an integer is undefined. No rank writes a fraction or an exponent, so `status` is fed none that large.

**Cost.** One pass over a part when it is read, and a comparison for each multicast and sum. It was not timed.
