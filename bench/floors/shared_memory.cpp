#include "bench/floors/shared_memory.hpp"

#include <algorithm>
#include <latch>
#include <list>
#include <mutex>
#include <thread>
#include <unordered_map>

#include "bench/harness/graph_run.hpp"
#include "bench/harness/session.hpp"
#include "landfall/job_stack.hpp"
#include "launch/process/cores.hpp"
#include "os/affinity.hpp"

namespace landfall::bench {
namespace {

using namespace std::chrono_literals;

struct Post final : Job {
  Post(bool is_send, std::span<std::byte> bytes, Callback callback)
      : is_send(is_send), bytes(bytes), callback(std::move(callback)) {}

  void run() noexcept override {
    if (callback) callback(std::move(completion));
    delete this;
  }

  bool is_send;
  std::span<std::byte> bytes;
  Callback callback;
  Completion completion{};
};

/// For each tag, either sends or receives, oldest first.
struct alignas(64) Unmatched {
  std::mutex mutex;
  std::unordered_map<Tag, std::list<Post*>> by_tag;
};

/// What the other ranks can reach of one.
struct alignas(64) Station {
  void push_sent() {
    if (Batch batch = sent.take(); !batch.empty()) queue->push(std::move(batch));
  }

  ReadyQueue* queue = nullptr;
  ThreadPool* copier = nullptr;
  /// A send's callback is not worth a wake-up, so it waits for an arrival or the next millisecond.
  JobStack sent;
  std::vector<Unmatched> unmatched;  ///< By source.
};

/// All ranks of the job.
class Stations {
 public:
  explicit Stations(Rank size) : stations_(size), joined_(size), left_(size) {}

  [[nodiscard]] Rank size() const { return static_cast<Rank>(stations_.size()); }

  void join(Rank rank, ReadyQueue& queue, ThreadPool& copier) {
    stations_[rank].copier = &copier;
    stations_[rank].queue = &queue;
    stations_[rank].unmatched = std::vector<Unmatched>(size());
    joined_.arrive_and_wait();
  }
  /// Returns when every rank is done.
  void leave() { left_.arrive_and_wait(); }
  void push_sent(Rank rank) { stations_[rank].push_sent(); }

  void post(Rank source, Rank destination, Tag tag, Post* post) {
    Station& receiver = stations_[destination];
    Post* const other = match(receiver.unmatched[source], tag, post);
    if (other == nullptr) return;
    Post* const send = post->is_send ? post : other;
    Post* const receive = post->is_send ? other : post;
    if (send->bytes.size() <= longest_copy_in_place)
      return deliver(source, destination, tag, send, receive);
    receiver.copier->submit([=, this] { deliver(source, destination, tag, send, receive); });
  }

 private:
  /// A longer one would hold up the poster, which may have its scheduler's lock.
  static constexpr std::size_t longest_copy_in_place = 256 << 10;

  void deliver(Rank source, Rank destination, Tag tag, Post* send, Post* receive) {
    Station& receiver = stations_[destination];
    const std::size_t size = std::min(send->bytes.size(), receive->bytes.size());
    std::copy_n(send->bytes.data(), size, receive->bytes.data());
    send->completion = {.peer = destination, .tag = tag, .size = size, .ready_at = Clock::now()};
    receive->completion = send->completion;
    receive->completion.peer = source;

    stations_[source].sent.push(Batch(send));
    Batch arrived(receive);
    arrived.append(receiver.sent.take());
    receiver.queue->push(std::move(arrived));
  }

  /// Returns the other half, or else keeps this one.
  static Post* match(Unmatched& unmatched, Tag tag, Post* post) {
    const std::lock_guard lock(unmatched.mutex);
    std::list<Post*>& waiting = unmatched.by_tag[tag];
    if (waiting.empty() || waiting.front()->is_send == post->is_send) {
      waiting.push_back(post);
      return nullptr;
    }
    Post* const other = waiting.front();
    waiting.pop_front();
    if (waiting.empty()) unmatched.by_tag.erase(tag);
    return other;
  }

  std::vector<Station> stations_;
  std::latch joined_;
  std::latch left_;
};

class SharedMemory final : public replay::Messenger {
 public:
  SharedMemory(Stations& stations, Rank rank, ReadyQueue& queue)
      : stations_(stations), rank_(rank) {
    stations.join(rank, queue, copier_);
    ticker_ = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) stations_.push_sent(rank_);
    });
  }
  ~SharedMemory() override { stations_.leave(); }

  [[nodiscard]] Rank rank() const override { return rank_; }
  [[nodiscard]] Rank size() const override { return stations_.size(); }

  void send(Rank destination, Tag tag, ConstBuffer block, std::int32_t /*priority*/,
            Callback callback) override {
    const std::span bytes(const_cast<std::byte*>(block.bytes().data()), block.bytes().size());
    stations_.post(rank_, destination, tag, new Post(true, bytes, std::move(callback)));
  }
  void receive(Rank source, Tag tag, MutableBuffer buffer, std::int32_t /*priority*/,
               Callback callback) override {
    stations_.post(source, rank_, tag, new Post(false, buffer.bytes(), std::move(callback)));
  }

 private:
  Stations& stations_;
  Rank rank_;
  ThreadPool copier_{1};
  std::jthread ticker_;
};

}  // namespace

replay::Report run_over_shared_memory(const Parameters& p, const replay::Graph& graph) {
  Stations stations(p.active_ranks());
  const std::vector<launch::Cores> cores =
      p.cores > 0 && !p.fat ? launch::deal_cores(os::allowed_cores(), stations.size(), p.cores)
                            : std::vector(stations.size(), os::allowed_cores());
  replay::Report report;
  const auto run_rank = [&](Rank rank) {
    os::confine_this_thread(cores[rank]);
    const Parameters own = p.fat ? take_place_in_fat_job(p, rank) : p;
    const System system{.name = "floor", .join = [&](ReadyQueue& queue) {
                          return std::make_unique<SharedMemory>(stations, rank, queue);
                        }};
    try {
      if (const auto result = run_graph(system, own, graph, p.baseline_seconds > 0))
        report = *result;
    } catch (const std::exception& error) {
      give_up(error.what());  // The other ranks would wait for this one.
    }
  };
  std::vector<std::thread> ranks;
  ranks.reserve(stations.size());
  for (Rank rank = 0; rank < stations.size(); ++rank) ranks.emplace_back(run_rank, rank);
  for (std::thread& rank : ranks) rank.join();
  return report;
}

}  // namespace landfall::bench
