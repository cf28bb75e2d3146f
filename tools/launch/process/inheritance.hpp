#pragma once

// What a launcher takes over from whoever has started it. Call these before any thread starts.
namespace landfall::launch {

/// A rank may start another job, as with sbatch. That is no restart, and no resume.
void forget_outer_job();

/// A container's first process inherits every orphan. In that one, this returns in a child, and the
/// first process stays to reap, to pass signals on, and to exit as that child does.
void leave_orphans_to_a_parent();

}  // namespace landfall::launch
