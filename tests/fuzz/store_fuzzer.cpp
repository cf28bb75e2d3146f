#include <cstdlib>

#include "tests/sim/choices.hpp"
#include "tests/store/simulated_network.hpp"

namespace landfall::store {
namespace {

using namespace std::chrono_literals;

constexpr Rank ranks = 3;

class Forgeries {
 public:
  explicit Forgeries(std::span<const std::byte> script) : script_(script) {}

  void play() {
    network_->ignores_revoking = true;
    for (Rank rank = 0; rank < ranks; ++rank)
      network_->machine(rank).open(options_, Cache::make_pool(options_));
    while (!script_.is_over()) step(network_->machine(script_.below(ranks)));
    network_.reset();
    if (pending_gets_ != 0 || held_blocks_ != 0) std::abort();
  }

 private:
  void step(Machine& machine) {
    const unsigned choice = script_.below(8);
    if (choice < 1) return publish(machine);
    if (choice < 3) return get(machine);
    if (choice < 5) return network_->run_for(script_.pick<sim::Duration>({100us, 1ms, 10ms, 1s}));
    std::string message;
    for (unsigned left = 1 + script_.below(2); left > 0; --left) {
      Header header = encode(some_message());
      const std::uint32_t payload_bytes = script_.pick({0U, 0U, 100U});
      header.payload_bytes = script_.mostly(payload_bytes);
      wire::append(message, wire::bytes_of(header));
      message.resize(message.size() + payload_bytes);
    }
    if (!machine.end())
      machine.handle_message(script_.below(ranks), std::as_bytes(std::span(message)));
  }

  void publish(Machine& machine) {
    static const std::vector<std::byte> bytes(3 * min_chunk_bytes);
    const BlockKey key = script_.below(2);
    if (machine.end() || machine.directory().contains(key)) return;
    ++held_blocks_;
    machine.directory().publish(
        key, ++last_version_,
        {std::span(bytes).first(some_size()), network_->on_release([this] { --held_blocks_; })});
  }

  void get(Machine& machine) {
    if (machine.end()) return;
    std::vector<BlockName> names(1 + script_.below(2));
    for (BlockName& name : names) name = {script_.below(ranks), script_.below(2)};
    ++pending_gets_;
    machine.gets().start(
        GetId{++last_get_}, names, 0,
        [this](const Completion&, const std::vector<Pinned>&) { --pending_gets_; });
  }

  std::size_t some_size() { return script_.pick<std::size_t>({0, 100, 9000, 3 * min_chunk_bytes}); }
  std::uint32_t below(unsigned limit) { return script_.mostly(script_.below(limit)); }

  Control some_message() {
    const Edition edition{below(4), below(ranks), below(1)};
    const FetchName fetch{edition, script_.mostly<std::uint64_t>(script_.below(8))};
    const BlockKey key = script_.below(2);
    const std::uint32_t chunk = below(4);
    const std::uint32_t flag = below(2);
    const std::int32_t priority = script_.mostly(0);
    return script_.pick<Control>(
        {Ask{fetch.id, key}, Forget{fetch.id, key},
         Grant{fetch.id, key, edition, script_.mostly(some_size())},
         AskAgain{script_.mostly(bucket_of(key))}, Join{fetch, {flag, below(2)}, priority, flag},
         Pull{fetch, chunk, priority, below(ranks), 0}, Feed{fetch, chunk, priority},
         Report{fetch, chunk, flag}, Leave{fetch}, Verdict{fetch, flag}, Probe{},
         Urge{fetch, priority}, Hurry{fetch, priority}, Paging{fetch}});
  }

  sim::Choices script_;
  const StoreOptions options_{.cache_bytes = script_.pick({4, 16}) * min_chunk_bytes,
                              .waiting_gets = script_.pick({0U, 100U})};
  int pending_gets_ = 0;
  int held_blocks_ = 0;
  std::uint64_t last_version_ = 0;
  std::uint64_t last_get_ = 0;
  sim::Random random_{1};
  std::optional<test::SimulatedNetwork> network_{std::in_place, random_, ranks, 1};
};

}  // namespace
}  // namespace landfall::store

/// The input is a script of publishes, gets and forged messages among three stores. Once those have
/// closed, every get must have ended and every block been released.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  landfall::store::Forgeries({data, size}).play();
  return 0;
}
