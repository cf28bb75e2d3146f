#include "collectives/reduction.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "memory/guarded.hpp"

namespace landfall::collectives {
namespace {

/// Three levels reach 1,111 members, with 11 sockets on each.
constexpr std::size_t shallow_fan_out = 10;
constexpr std::size_t narrow_fan_out = 2;

/// Arrays up to this size travel in the opening sweep.
constexpr std::size_t small_bytes = 16 << 10;
constexpr std::size_t segment_bytes = 256 << 10;
constexpr std::size_t segments_in_flight = 15;

/// The arguments on which members must agree.
struct Signature {
  std::uint64_t size_bytes = 0;
  std::uint64_t element_bytes = 0;
  std::uint64_t combiner = 0;

  bool operator==(const Signature&) const = default;
};

class Contribution {
 public:
  /// No type is aligned more strictly than the largest power of two that divides its size.
  void make_room(std::size_t size_bytes, std::size_t element_bytes) {
    const std::size_t alignment = std::size_t{1} << std::countr_zero(element_bytes);
    storage_.resize(size_bytes == 0 ? 0 : size_bytes + alignment - 1);
    void* start = storage_.data();
    std::size_t space = storage_.size();
    if (size_bytes > 0) std::align(alignment, size_bytes, start, space);
    values_ = {static_cast<std::byte*>(start), size_bytes};
  }
  [[nodiscard]] std::span<std::byte> values() const { return values_; }

  Signature signature;

 private:
  std::vector<std::byte> storage_;
  std::span<std::byte> values_;
};

/// One segment's trip up a tree and down again.
struct Sweep {
  const TreePlace* place = nullptr;
  Tag tag = 0;
  std::span<std::byte> values;
  std::vector<Contribution> from_children;
  std::size_t children_missing = 0;
};

/// The opening sweep always takes the shallow tree, so members that disagree on the size still meet
/// and find out. A large array follows it in a pipeline of segments.
class Reduction final : public Operation {
 public:
  Reduction(Setting setting, Trees trees, std::span<std::byte> values, Combiner combiner)
      : Operation(std::move(setting)),
        trees_(std::move(trees)),
        combiner_(std::move(combiner)),
        signature_{values.size(), combiner_.element_bytes, combiner_.identity},
        unswept_(values) {
    result_.size = values.size();
  }

 private:
  void begin() override {
    const bool alone = !trees_.shallow.parent && trees_.shallow.children.empty();
    if (alone) return;
    gather(opening_, trees_.shallow, unswept_.size() <= small_bytes ? unswept_.size() : 0);
  }

  [[nodiscard]] bool needs_every_member() const override { return true; }

  /// No member can finish before the root has heard from this rank, so until then one that leaves
  /// has not done its part. Only the parent knows whether it has taken this rank's contribution,
  /// and a cancel asks it. If it has, the parent has entered and reasons in the same way.
  void handle_departure(const Completion& left) override {
    if (!contribution_) return Operation::handle_failure(left);
    departure_ = left;
    channel().cancel(*contribution_);
  }

  void handle_failure(const Completion& done) override {
    if (done.error.code == ErrorCode::cancelled && departure_) {
      return Operation::handle_failure(*departure_);
    }
    if (done.error.code != ErrorCode::too_large) {
      Operation::handle_failure(done);
      return;
    }
    fail(ErrorCode::invalid_argument, done.peer,
         fmt::format("rank {} passed {} bytes and rank {} passed another size", channel().rank(),
                     signature_.size_bytes, done.peer));
  }

  void gather(Sweep& sweep, const TreePlace& place, std::size_t size_bytes) {
    sweep.place = &place;
    sweep.tag = tags()[sweeps_begun_++];
    sweep.values = unswept_.first(size_bytes);
    unswept_ = unswept_.subspan(size_bytes);
    sweep.children_missing = place.children.size();
    sweep.from_children.resize(place.children.size());
    for (std::size_t child = 0; child < place.children.size(); ++child) {
      receive_contribution(sweep, child);
    }
    if (place.children.empty()) ascend(sweep);
  }

  void receive_contribution(Sweep& sweep, std::size_t child) {
    Contribution& contribution = sweep.from_children[child];
    contribution.make_room(sweep.values.size(), combiner_.element_bytes);
    receive(sweep.place->children[child], sweep.tag,
            {bytes_of(contribution.signature), contribution.values()},
            [this, &sweep, child] { handle_contribution(sweep, child); });
  }

  void handle_contribution(Sweep& sweep, std::size_t child) {
    const Signature& theirs = sweep.from_children[child].signature;
    if (theirs != signature_) {
      report_mismatch(sweep.place->children[child], theirs);
      return;
    }
    if (--sweep.children_missing > 0) return;
    if (sweep.values.empty()) return ascend(sweep);
    // The program's function may keep state, so the step that is in it takes the later sweeps too.
    to_combine_.push_back(&sweep);
    if (to_combine_.size() > 1) return;
    for (; !to_combine_.empty() && result_.ok(); to_combine_.pop_front()) {
      Sweep& whole = *to_combine_.front();
      bool is_good = false;
      call_unlocked([&] { is_good = combine(whole); });
      if (!is_good) {
        fail(ErrorCode::invalid_argument, channel().rank(),
             "its buffer cannot be read and written (it is unmapped, protected, or past a file's "
             "end)");
      }
      if (result_.ok()) ascend(whole);
    }
  }

  /// False if the program's buffer is bad.
  bool combine(const Sweep& sweep) {
    combined_.make_room(sweep.values.size(), combiner_.element_bytes);
    const std::span<std::byte> own = combined_.values();
    if (!memory::read_guarded(sweep.values, own)) return false;
    // Combining in the order of arrival would round differently from run to run.
    for (const Contribution& contribution : sweep.from_children) {
      combiner_.combine(own.data(), contribution.values().data(),
                        own.size() / combiner_.element_bytes);
    }
    return memory::write_guarded(sweep.values, own);
  }

  void report_mismatch(Rank child, const Signature& theirs) {
    fail(ErrorCode::invalid_argument, child,
         theirs.size_bytes == signature_.size_bytes
             ? fmt::format("ranks {} and {} differ in type or operation", channel().rank(), child)
             : fmt::format("rank {} passed {} bytes and rank {} passed {}", channel().rank(),
                           signature_.size_bytes, child, theirs.size_bytes));
  }

  void ascend(Sweep& sweep) {
    const OperationId sent = sweep.place->parent ? send_up(sweep) : OperationId::none;
    if (&sweep == &opening_) contribution_ = sent;
    if (!sweep.place->parent) descend(sweep);
  }

  OperationId send_up(Sweep& sweep) {
    const Rank parent = *sweep.place->parent;
    return send(parent, sweep.tag, {bytes_of(signature_).bytes(), sweep.values},
                [this, &sweep, parent] {
                  receive(parent, sweep.tag, {sweep.values}, [this, &sweep] { descend(sweep); });
                });
  }

  /// Awaiting the children's confirmations is what lets this rank close as soon as it completes.
  void descend(Sweep& sweep) {
    for (const Rank child : sweep.place->children) send(child, sweep.tag, sweep.values);
    if (&sweep != &opening_) {
      sweep_next_segment(sweep);
    } else if (!unswept_.empty()) {
      pipeline_.resize(segments_in_flight);
      for (Sweep& lane : pipeline_) sweep_next_segment(lane);
    }
  }

  void sweep_next_segment(Sweep& lane) {
    if (unswept_.empty()) return;
    const std::size_t elements = std::max<std::size_t>(1, segment_bytes / combiner_.element_bytes);
    gather(lane, trees_.narrow, std::min(unswept_.size(), elements * combiner_.element_bytes));
  }

  Trees trees_;
  Combiner combiner_;
  Signature signature_;
  std::span<std::byte> unswept_;
  std::uint64_t sweeps_begun_ = 0;
  Sweep opening_;
  /// The opening sweep's send to the parent, once it has gone up. The root has none to cancel.
  std::optional<OperationId> contribution_;
  std::optional<Completion> departure_;
  std::vector<Sweep> pipeline_;
  std::list<Sweep*> to_combine_;  ///< The first is with the program's function.
  Contribution combined_;
};

}  // namespace

Trees::Trees(std::span<const Rank> members, Rank self)
    : shallow(place_in_tree(members, self, shallow_fan_out)),
      narrow(place_in_tree(members, self, narrow_fan_out)) {}

void start_reduction(Setting setting, Trees trees, std::span<std::byte> values, Combiner combiner) {
  std::make_shared<Reduction>(std::move(setting), std::move(trees), values, std::move(combiner))
      ->start();
}

}  // namespace landfall::collectives
