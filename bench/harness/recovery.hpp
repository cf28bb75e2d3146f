#pragma once

#include "bench/harness/system.hpp"

namespace landfall::bench {

/// Landfall as a long job has it for most of its time. The job's last rank is killed in the first
/// view, and the others work in the next, as if they were the whole job.
System after_a_recovery(System landfall);

}  // namespace landfall::bench
