#include <future>
#include <thread>

#include "hosts.hpp"
#include "landfall/adapters/openmp.hpp"

namespace landfall::timing {
namespace {

class OpenMp : public PlainPosts {
 public:
  explicit OpenMp(int workers)
      : team_([this, workers] {
          queue_.run([this](const openmp::Finish& finish) { finish_.set_value(finish); },
                     workers + 1);
        }) {}
  ~OpenMp() { finish_.get_future().get()({}); }

  ReadyQueue& queue() { return queue_; }

 private:
  openmp::TeamQueue queue_;
  std::promise<openmp::Finish> finish_;
  std::jthread team_;
};

}  // namespace

std::unique_ptr<replay::Messenger> join_on_openmp(int workers) {
  return std::make_unique<Hosted<OpenMp>>(workers);
}

}  // namespace landfall::timing
