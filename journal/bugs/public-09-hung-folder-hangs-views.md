# A hung job folder hung `next_view` and `close`

**Found** by a model-made test of cases from public reports ([find 9](../finds/public.md)).

**Cause.** Each call to the keeper first read its address from the folder, on the thread that
`close` joins.

**Fix.** The address is remembered. It is read again only after a failed call, on a thread that can
be left behind.

**Test.** `public/hung_folder_hangs_next_view`, `public/hung_folder_hangs_close`.

**Cost.** A short-lived thread for each failed call.
