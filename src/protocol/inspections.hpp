#pragma once

#include <memory>
#include <vector>

#include "landfall/function.hpp"
#include "landfall/snapshot.hpp"

namespace landfall::protocol {

class Reporter;

/// Answers `inspect` calls. A snapshot takes as long as hundreds of other posts, so a flood of
/// calls must share them, or a post behind it would wait past the deadline of its error.
class Inspections {
 public:
  using Answer = Function<void(std::shared_ptr<const Snapshot>)>;

  explicit Inspections(Reporter& reporter) : reporter_(reporter) {}

  /// From within a post. The first few in a backlog of posts see exactly the earlier ones.
  void ask(Answer answer);
  /// After each run of posts. The other calls share one snapshot, which sees that whole run.
  void finish_run(bool has_backlog);

 private:
  Reporter& reporter_;
  std::vector<Answer> waiting_;
  unsigned answered_singly_ = 0;
};

}  // namespace landfall::protocol
