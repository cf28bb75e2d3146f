# A bare `close` lost sends with status 0

**How it showed.** `node.close();` after 1,000 accepted `send_copy` calls lost all of them. It logged
a warning, and the status was 0. `landfall_close(node);` did the same.

**Cause.** Returning the error counted as reporting it.

**Fix.** `close` returns a `Closed`, which hands the failure back unless the program looks at it. A
read of a plain field cannot be noticed, so its `code` and `message` are small stand-ins.

C has no destructors. There `landfall_close` is a macro of two calls, and the second, which takes the
failure, is declared pure. GCC 12 and Clang 14 leave it out when its result is unused, at `-O0` too.
They may do so only if the program cannot depend on the result, so no check is ever missed. As C++,
GCC at `-O0` also needed `nothrow`.

**Tests.** `UnheardFailure.StaysUnheardUntilTheProgramLooks…`, `.IsReturnedInC`,
`UnheardFailureDeathTest.IsThatOfACloseWhoseResultNobodyLooksAt`, and `endings/bare_close_loses_sends`
for C under both compilers.

**Weighed and dropped,** by a model.

| Option | Why not |
|---|---|
| `close` hears nothing, and a new `abandon` does | It fails every program that checks the result today |
| `[[nodiscard]]` | It only warns |
| A class derived from `Error` | A read of `code`, or passing it as `const Error&`, goes unnoticed |
| End the process as the result is dropped | `node.close(); exit(3);` would lose its status, and a later drain may still report the failure |

**What remains.** Converting the result to an `Error` counts as looking, even if that is never read.
`Error error{node.close()}` no longer compiles, since `Error` is an aggregate.
