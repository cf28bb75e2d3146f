# A job folder that had lost files was taken for a new one

**Found** by a model-made test of cases from public reports ([find 10](../finds/public.md)).

**Cause.** A joining process made whatever was missing, a new secret too.

**Fix.** Once `size` or `started` is there it makes nothing, and names the lost file. The keeper
puts back lost entries, but no secret: it could not tell a cleaned folder from a new job's at the
same path. So a folder that has lost everything still looks new.

**Test.** `Views.TellAReplacementThatTheirFolderHasLostAFile`.

**Cost.** None.
