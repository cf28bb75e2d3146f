// A ready queue need only outlive its node, even if it hands its jobs to workers that live longer.

#include <mutex>

#include "landfall/landfall.hpp"
#include "tests/known_issues/known_issue.hpp"

namespace landfall::test {
namespace {

class HoldingQueue final : public ReadyQueue {
 public:
  void push(Batch batch) noexcept override {
    const std::lock_guard lock(mutex_);
    jobs_.append(std::move(batch));
  }
  Batch take() {
    const std::lock_guard lock(mutex_);
    return std::move(jobs_);
  }

 private:
  std::mutex mutex_;
  Batch jobs_;
};

TEST(LatePush, NotFromAnInspectionOnceItsNodeIsGone) {
  HoldingQueue queue;
  bool has_run = false;
  Node::join({}, queue).inspect([&](const Snapshot&) { has_run = true; });
  queue.take().run_all();
  Batch late = queue.take();
  {
    const KnownIssue issue("pushed to after its node");
    EXPECT_TRUE(late.empty()) << "the queue was pushed to after its node was destroyed";
  }
  late.run_all();
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace landfall::test
