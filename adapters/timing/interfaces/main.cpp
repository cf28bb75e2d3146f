// Times messages, gets and reductions through one interface. Start it on two ranks. Rank 0 prints
// each case and its microseconds for an operation.
#include <chrono>
#include <iostream>
#include <map>
#include <string>

#include "chain.hpp"
#include "landfall/block_on.hpp"
#include "landfall/node.hpp"

namespace landfall::timing {
namespace {

struct Shape {
  const char* name;
  std::size_t size_bytes;
  int chains;
  int steps;
};

class Cases {
 public:
  Cases(Interface& interface, const Options& options)
      : interface_(interface), node_(Node::join(options, interface.queue())) {
    if (node_.size() != 2) throw std::runtime_error("it needs exactly two ranks");
  }

  void time(const char* name, Feature feature, const Shape& shape) {
    run(feature, shape, shape.steps / 10);
    const std::chrono::duration<double, std::micro> took = run(feature, shape, shape.steps);
    if (node_.rank() != 0) return;
    std::cout << name << ", " << shape.name << ": " << took.count() / (shape.chains * shape.steps)
              << std::endl;
  }

 private:
  Clock::duration run(Feature feature, const Shape& shape, int steps) {
    std::latch ended(shape.chains);
    std::latch released(shape.chains);
    std::vector<Chain> chains;
    for (int i = 0; i < shape.chains; ++i) {
      chains.push_back({feature, steps, node_.channel(last_channel_ += 2), store_, ended,
                        std::vector<double>(shape.size_bytes / sizeof(double))});
      store_.publish(last_channel_, chains.back().published,
                     [&](const Completion&) { released.count_down(); });
    }
    meet();
    const Clock::time_point began = Clock::now();
    interface_.run(chains);
    meet();
    const Clock::duration took = Clock::now() - began;
    for (const Chain& chain : chains) store_.withdraw(chain.channel.id());
    released.wait();
    return took;
  }

  void meet() {
    block_on_success([this](auto then) { both_.barrier(std::move(then)); });
  }

  Interface& interface_;
  Node node_;
  Collectives both_{node_.channel(1)};
  Store store_{node_.channel(2), {.unpinned_bytes = 0}};
  ChannelId last_channel_ = 2;
};

}  // namespace
}  // namespace landfall::timing

int main(int argc, char** argv) try {
  using namespace landfall::timing;
  const std::map<std::string, decltype(&make_cpp)> interfaces{
      {"cpp", make_cpp},       {"c", make_c},           {"coroutines", make_coroutines},
      {"onetbb", make_onetbb}, {"openmp", make_openmp}, {"starpu", make_starpu}};
  if (argc != 2 || !interfaces.contains(argv[1]))
    throw std::runtime_error("name one of cpp, c, coroutines, onetbb, openmp and starpu");
  const auto options = landfall::Options::from_environment();
  const auto interface = interfaces.at(argv[1])(options.worker_cores().size());
  Cases cases(*interface, options);
  for (const auto& [name, feature] : {std::pair{"Message", Feature::message},
                                      {"Get", Feature::get},
                                      {"Allreduce", Feature::allreduce}}) {
    cases.time(name, feature, {"8 bytes", 8, 1, 2000});
    cases.time(name, feature, {"8 bytes, 64 at once", 8, 64, 500});
    cases.time(name, feature, {"4 MiB", 4 << 20, 1, 30});
  }
} catch (const std::exception& failure) {
  std::cerr << failure.what() << '\n';
  return 1;
}
