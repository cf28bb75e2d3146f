# Three interfaces whose plain use could give a wrong answer

A model-made review found all three. Each was documented, which did not make it safe.

| Interface | What went wrong | Now | Not chosen |
|---|---|---|---|
| `defer_post` | A callback that wrapped the deferred one hid its post from `readmit` and `cancel` | Deleted. `buffer_follows` posts at once, and `hold_drains` returns a token that is no callback | Refusing wrappers was tried before. Landfall sees one only after the post has succeeded |
| `starpu::receive` with a callback | After a failure, the waiting tasks ran on unspecified bytes | The process ends after the callback, unless it passed `AfterFailure::run_tasks` | Keeping the handle acquired would hang `starpu_data_unregister`. StarPU has no call that skips a task |
| A reduction with a function of unknown type | Members compared only sizes, so floats could be combined with integers | They compare a name. This covers C, `allreduce_bytes` and code without RTTI | A function's address differs between processes, and a static one has no symbol |
