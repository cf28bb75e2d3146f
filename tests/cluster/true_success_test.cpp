// A send succeeds only after its receive has entered the ready queue, whichever thread reads and
// confirms, and at whichever step the receiver dies. Each entry is recorded in memory that outlives
// the receiver, so a kill excuses nothing.

#include <fmt/format.h>

#include "tests/cluster/bundles.hpp"
#include "tests/cluster/tap.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

using bundles::in_a_turn;
using bundles::receiver;
using bundles::sender;

enum class Reader { control_thread, idle_worker, loaded_worker };
enum class Path { receive, at_once, offer, subscription, bundle };

constexpr TagRange checked_tags{.first = 0, .last = 99};
constexpr Tag warm_up_tag = 100;

std::atomic<bool> seems_loaded{false};

/// Each message's tag is its index.
std::vector<std::size_t> sizes_for(Path path) {
  if (path != Path::bundle) return {64, 4 * kib, 100 * kib, mib};
  std::vector<std::size_t> run(8, bundles::message_bytes);
  return run;
}

/// The mark that holds the number of the last receiver in which this tag's receive was queued.
std::string entry_of(Tag on) { return fmt::format("entry {}", on); }

void allow_bundles(const Node& node) {
  in_a_turn(node, [](protocol::Engine& engine) {
    engine.set_bundle_rules(protocol::BundleRules::whenever_possible());
  });
}

/// The receiver's Nth process holds the thread that takes its Nth step, until it is killed. A step
/// is a read, a write, the start of a push, or an entry.
class DoomedReceiver final : public ReadyQueue {
 public:
  DoomedReceiver(Scenario& job, Reader reader) : job_(job), reader_(reader) {}

  /// A completion runs right here, so that its callback records the entry itself.
  void push(Batch batch) noexcept override {
    step();
    while (Job* const next = batch.pop()) {
      if (dynamic_cast<protocol::Operation*>(next) != nullptr) {
        next->run();
      } else {
        pool_.push(Batch(next));
      }
    }
  }
  [[nodiscard]] unsigned worker_count() const noexcept override {
    return reader_ == Reader::loaded_worker ? pool_.worker_count() : 0;
  }
  /// Otherwise the node would wrap some jobs, and `push` could not tell a completion.
  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override { return false; }

  [[noreturn]] void live(const Options& options, Path path) {
    seems_loaded = reader_ == Reader::loaded_worker;
    const Node node = Node::join(options, *this);
    install({.received = [this](auto) { step(); }, .sent = [this](auto) { step(); }});
    if (reader_ == Reader::idle_worker) pool_.cooperate([&] { return node.make_idle_wait(); });
    if (path == Path::bundle) allow_bundles(node);
    node.subscribe(warm_up_tag, {}, [](Message) {});
    expect_messages(node, path);
    job_.mark("posted");
    job_.await("warm", life_);
    steps_left_ = static_cast<int>(life_);
    job_.mark("armed");
    job_.await("settled", life_);
    if (steps_left_.exchange(0) <= 0) job_.linger("done without the held thread");
    job_.mark("no step is left");
    job_.linger("held");
  }

 private:
  void step() {
    if (steps_left_.fetch_sub(1) == 1) job_.linger("held");
  }

  void record_entry(Tag on) {
    std::array<char, 16> thread{};
    pthread_getname_np(pthread_self(), thread.data(), thread.size());
    if (std::string_view(thread.data()) == "lf-worker") job_.mark("entries by workers");
    job_.mark(entry_of(on), life_ - job_.count(entry_of(on)));
    step();
  }

  void expect_messages(const Node& node, Path path) {
    for (const std::size_t size : sizes_for(path)) buffers_.emplace_back(size);
    const auto record = [this](const Completion& done) {
      if (done.ok()) record_entry(done.tag);
    };
    if (path == Path::subscription) {
      node.subscribe_range(checked_tags, {}, [this](Message got) { record_entry(got.tag()); });
    } else if (path == Path::offer) {
      node.on_offer(checked_tags, [this, record](Offer offer) {
        pool_.submit([this, record, offer = std::move(offer)]() mutable {
          offer.accept(buffers_[offer.tag()], record);
        });
      });
    } else {
      for (Tag on = 0; on < buffers_.size(); ++on)
        node.receive(sender, on, buffers_[on], record, {.at_once = path == Path::at_once});
    }
  }

  Scenario& job_;
  const Reader reader_;
  const std::uint32_t life_ = job_.count("held") + 1;
  std::atomic<int> steps_left_{0};
  std::vector<Bytes> buffers_;
  ThreadPool pool_{2};
};

/// Each success is checked as soon as the sender knows of it, so one that is only early fails too.
void send_and_check(Scenario& job, const Node& node, Path path, std::uint32_t life) {
  const std::vector<std::size_t> sizes = sizes_for(path);
  const Bytes block(sizes.back());
  const Completions ended;
  const auto check = [&job, life, ended](Completion done) {
    EXPECT_TRUE(!done.ok() || job.count(entry_of(done.tag)) == life)
        << "a success with no entry, at step " << life << ": " << done;
    ended(std::move(done));
  };
  const auto send_on = [&](Tag on) {
    node.send(receiver, on, std::span(block).first(sizes[on]), check, {.at_once = true});
  };
  if (path == Path::bundle) {
    in_a_turn(node, [&](protocol::Engine&) {
      for (Tag on = 0; on < sizes.size(); ++on) send_on(on);
    });
  }
  for (Tag on = 0; on < sizes.size(); ++on) {
    if (path != Path::bundle) send_on(on);
    const Completion done = ended.next();
    EXPECT_TRUE(done.ok() || job.count("held") == life) << done;
    EXPECT_TRUE(done.delivery != Delivery::not_delivered || job.count(entry_of(done.tag)) != life)
        << "an entry, at step " << life << ": " << done;
  }
}

void outlive_receivers(Scenario& job, const Node& node, Path path) {
  if (path == Path::bundle) allow_bundles(node);
  for (std::uint32_t life = 1; job.count("no step is left") == 0; ++life) {
    job.await("posted", life);
    if (life > 1) {
      const Completions readmitted;
      node.readmit(receiver, readmitted);
      ASSERT_TRUE(readmitted.next().ok());
    }
    for (int round = 0; round < 5; ++round)
      ASSERT_THAT(send(node, receiver, warm_up_tag, Bytes(8)).wait(), Succeeded());
    job.mark("warm");
    job.await("armed", life);
    send_and_check(job, node, path, life);
    job.mark("settled");
    job.await("fault", life);
  }
  in_a_turn(node, [path](protocol::Engine& engine) {
    EXPECT_EQ(engine.outbox().bundler().has_bundled(), path == Path::bundle);
  });
}

class TrueSuccess : public testing::TestWithParam<std::tuple<Reader, Path>> {};

TEST_P(TrueSuccess, WithAKillAtEachStep) {
  const Reader reader = std::get<Reader>(GetParam());
  const Path path = std::get<Path>(GetParam());
  Scenario job({.ranks = 2});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.rank == receiver) DoomedReceiver(job, reader).live(options, path);
    outlive_receivers(job, Node::join(options, queue), path);
  });
  for (std::uint32_t life = 1; job.count("no step is left") == 0; ++life) {
    if (life > 1) job.restart(receiver);
    job.await("held", life);
    job.kill(receiver);
    job.await("settled", life);
  }
  RecordProperty("kills", static_cast<int>(job.count("held")));
  RecordProperty("entries_by_workers", static_cast<int>(job.count("entries by workers")));
}

std::string name_of(const testing::TestParamInfo<TrueSuccess::ParamType>& info) {
  constexpr std::array readers{"ControlThread", "IdleWorker", "LoadedWorker"};
  constexpr std::array paths{"Receive", "AtOnce", "Offer", "Subscription", "Bundle"};
  return fmt::format("{}{}", readers.at(static_cast<std::size_t>(std::get<Reader>(info.param))),
                     paths.at(static_cast<std::size_t>(std::get<Path>(info.param))));
}

INSTANTIATE_TEST_SUITE_P(, TrueSuccess,
                         testing::Combine(testing::Values(Reader::control_thread,
                                                          Reader::idle_worker,
                                                          Reader::loaded_worker),
                                          testing::Values(Path::receive, Path::at_once, Path::offer,
                                                          Path::subscription, Path::bundle)),
                         name_of);

}  // namespace

// Workers read only in a process that uses more than one core, which a crowded machine may never
// give it. So the linker puts this in the place of `os::cpu_time_of_process`.
std::chrono::nanoseconds true_cpu_time() asm("__real__ZN8landfall2os19cpu_time_of_processEv");
std::chrono::nanoseconds shown_cpu_time() asm("__wrap__ZN8landfall2os19cpu_time_of_processEv");
std::chrono::nanoseconds shown_cpu_time() {
  return seems_loaded ? Clock::now().time_since_epoch() / 10 * 11 : true_cpu_time();
}

}  // namespace landfall::test
