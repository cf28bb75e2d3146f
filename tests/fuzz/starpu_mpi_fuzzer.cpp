// The library for StarPU-MPI ends its process over a bad message, so each input runs in a child.

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>

#include "adapters/starpu_mpi/deadlocks.hpp"
#include "adapters/starpu_mpi/joining.hpp"
#include "adapters/starpu_mpi/mpi_progress.hpp"
#include "adapters/starpu_mpi/sender.hpp"
#include "landfall/block_on.hpp"
#include "tests/sim/choices.hpp"
#include "tests/support/nodes.hpp"

// These would need MPI. The program is in every `MPI_Barrier` with an odd name.
namespace landfall::starpu_mpi {
bool claim_mpi_barrier(BarrierName name) { return static_cast<std::uint64_t>(name) % 2 == 1; }
std::uint64_t hash_of(const std::vector<int>& numbers) { return numbers.size(); }
std::size_t ranks_on_this_host() { return 1; }
}  // namespace landfall::starpu_mpi

using namespace landfall;
using namespace landfall::starpu_mpi;

// The linker sets these to the bounds of libFuzzer's counters, which the child hands to its parent.
// NOLINTBEGIN(modernize-avoid-c-arrays)
extern char counters_begin[];
extern char counters_end[];
// NOLINTEND(modernize-avoid-c-arrays)
/// The linker's `--wrap` sends the calls of `_Exit` here.
[[noreturn]] void wrapped_exit(int status) __asm__("__wrap__Exit");

namespace {

char* shared_counters = nullptr;

[[noreturn]] void end_in_order() {
  std::copy(counters_begin, counters_end, shared_counters);
  _exit(0);
}

/// Rank 0 has the library, and rank 1 sends what the script says. It is never destroyed.
class Play {
 public:
  explicit Play(std::span<const std::byte> input) : script_(input) {
    receiver_.serve(nodes_[0].channel(offers_channel));
    sender_.start(nodes_[0].channel(offers_channel));
    deadlocks_.serve(nodes_[0].channel(deadlocks_channel));
    barriers_.serve(nodes_[0].channel(invitations_channel));
    nodes_[1].channel(offers_channel).on_offer({}, [](Offer offer) { offer.reject(); });
  }

  [[noreturn]] void run() {
    for (int steps = 0; steps < 40 && !script_.is_over(); ++steps) step();
    check_that_a_message_arrives();
    end_in_order();
  }

 private:
  void step() {
    const Tag tag = script_.mostly<Tag>(script_.below(3)) % sound_tag;
    const ChannelId parked_on = parking_ + script_.below(2);
    const std::size_t size = std::array{600, 0, 300'000}[script_.mostly(tag) % 3];
    switch (script_.below(8)) {
      case 0:
        return post(offers_channel, tag, block(size), script_.mostly(parked_on));
      case 1:
        return post(parked_on, tag, block(size));
      case 2:
        return post(asking_channel(parked_on), tag, block(script_.mostly<std::uint8_t>(0)));
      case 3:
        return receiver_.receive(request(block(size), tag), true);
      case 4:
        return sender_.send(request(block(size), tag), 0, parked_on != parking_);
      case 5:
        return post(invitations_channel, 0, numbers<std::uint64_t>({0, 1, tag}));
      case 6:
        return post(deadlocks_channel, tag, numbers<Rank>({0, 1}), script_.any<std::uint8_t>());
      default:
        return search();
    }
  }

  void search() {
    constexpr Tag answer = 1;
    const ProgramWaits waits;
    check_that_a_message_arrives();
    for (int looks = 0; looks < 3; ++looks) {
      post(deadlocks_channel, answer, numbers<Rank>({0, 1}), script_.any<std::uint8_t>());
      deadlocks_.look();
    }
  }

  void check_that_a_message_arrives() {
    const std::span<std::byte> sent = block(8);
    const std::span<std::byte> received = block(8);
    std::ranges::fill(sent, std::byte{7});
    block_on([&](Callback then) {
      Request receive = request(received, sound_tag);
      receive.then = [then = std::move(then)]() mutable { then({}); };
      receiver_.receive(std::move(receive), true);
      post(offers_channel, sound_tag, sent, parking_);
    });
    if (!std::ranges::equal(sent, received)) std::abort();
  }

  std::span<std::byte> block(std::size_t size) { return blocks_.emplace_back(size); }

  /// Now and then it changes one of them or their count, or cuts the last short.
  template <typename Number>
  std::span<std::byte> numbers(std::vector<Number> values) {
    if (script_.one_in(16)) values.resize(script_.below(5));
    for (Number& value : values) value = script_.mostly(value);
    const std::span<std::byte> bytes = block(values.size() * sizeof(Number));
    std::ranges::copy(std::as_bytes(std::span(values)), bytes.begin());
    return bytes.first(bytes.size() - (!bytes.empty() && script_.one_in(16) ? 1 : 0));
  }

  [[nodiscard]] Request request(std::span<std::byte> bytes, Tag tag) const {
    starpu_data_handle_t handle = nullptr;
    starpu_vector_data_register(&handle, STARPU_MAIN_RAM,
                                reinterpret_cast<std::uintptr_t>(bytes.data()), bytes.size(), 1);
    return {handle, parking_, 1, tag, [] {}};
  }

  void post(ChannelId channel, Tag tag, std::span<const std::byte> bytes,
            std::uint32_t header = 0) {
    nodes_[1].channel(channel).send(0, tag, bytes, [](const Completion&) {}, {.header = header});
  }

  static constexpr Tag sound_tag = Tag{1} << 62;

  sim::Choices script_;
  const ChannelId parking_ = parking_channel(0);
  std::deque<std::vector<std::byte>> blocks_;
  test::Nodes nodes_{2, [](Options& options) { options.log_sink = [](auto...) {}; }};
  Transfers transfers_;
  Sender sender_{transfers_, 1000};
  Receiver receiver_{transfers_, 1000};
  const std::shared_future<Node> node_ =
      std::async(std::launch::deferred, [this] { return std::move(nodes_[0]); });
  Barriers barriers_{transfers_, node_};
  Deadlocks deadlocks_{transfers_, receiver_, barriers_};
};

}  // namespace

void wrapped_exit(int status) {
  if (status == EXIT_FAILURE) end_in_order();  // The library has named a cause.
  _exit(status);
}

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  shared_counters =
      static_cast<char*>(mmap(nullptr, counters_end - counters_begin, PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  static const test::TemporaryFolder home;
  setenv("STARPU_HOME", home.path().c_str(), 1);
  setenv("STARPU_NCPU", "1", 1);
  setenv("STARPU_WORKERS_NOBIND", "1", 1);
  setenv("STARPU_CATCH_SIGNALS", "0", 1);
  if (starpu_init(nullptr) != 0) std::abort();
  starpu_pause();  // Its worker must hold no lock at a fork.
  sleep(1);
  return 0;
}

/// The library must end with a cause, or go on delivering messages.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  const test::TemporaryFolder folder;
  const pid_t child = fork();
  if (child == 0) {
    setenv("TMPDIR", folder.path().c_str(), 1);
    std::signal(SIGALRM, SIG_DFL);
    alarm(20);
    Play({data, size}).run();
  }
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) < 0 || status != 0) std::abort();
  std::copy_n(shared_counters, counters_end - counters_begin, counters_begin);
  return 0;
}
