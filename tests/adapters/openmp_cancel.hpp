#pragma once

namespace landfall::test {

/// Returns once the innermost task group is cancelled, which only one of its tasks can do.
inline void cancel_the_group() {
#pragma omp task
  {
#pragma omp cancel taskgroup
  }
#pragma omp taskwait
}

}  // namespace landfall::test
