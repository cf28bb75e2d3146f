# A folder that was merged from two backups resumed the wrong job

**Found** by a model-made test of the operator's tools: [operator 3](../finds/operator.md).

**Cause.** Numbers begin again after `finish`, and the highest won.

**Fix.** A seal names its history. `restore` refuses a folder with two, and no save removes the
other one.

**Test.** `BackupsOfTwoHistoriesAreRefusedAndKept`, and the find's script in
`tests/faults/operator`.

**Cost.** None. Seals of 0.4 have no history, so two of those, or their successors, still cannot be
told apart.
