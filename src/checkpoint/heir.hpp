#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "checkpoint/inventory.hpp"

namespace landfall::checkpoint {

/// This process's kernel and rack.
Site site_of_heir(const Channel& node);

/// Answers the processes that leave, and takes their images. It runs on the control thread, so they
/// wait for no worker and for no call of this process's program.
class Heir {
 public:
  using Reply = Function<void(std::string)>;

  enum class Ask : std::uint32_t {
    /// The sender is leaving. Once all members are, the answer has 8 zero bytes, and then a `Mark`
    /// for each rank.
    who_leaves,
    /// The same, but it wants the answer now.
    who_leaves_now,
    /// Any number of `Piece`s follow, each with its bytes. The answer has this host's kernel and
    /// rack, and then what `Copies::take` says of each piece. A process that is leaving answers as
    /// above.
    take,
    /// The same, but it takes nothing, and says 0 unless it has the whole image.
    look,
  };
  /// One more than the generation of a process that is leaving, or 0.
  using Mark = std::uint32_t;
  /// Each question begins with it.
  struct Heading {
    Ask ask;
    Mark sender = 0;
    std::uint64_t doomed = 0;  ///< So many of the sender's `doomed` come next.
  };

  Heir(const Channel& node, std::shared_ptr<Copies> copies)
      : node_(node), copies_(std::move(copies)), leavers_(node.size()) {}

  void set_members(const View& view);
  void answer(Rank source, std::span<const std::byte> question, Reply reply);
  /// Once it has returned, no other process comes to count on this one.
  void stop_taking();
  /// Takes in an answer that says who is leaving. False if it is no such answer.
  bool note_leavers(std::string_view answer);
  [[nodiscard]] std::vector<Mark> leavers();
  [[nodiscard]] Inventory inventory();

  /// The lives of the processes that `landfall retire` has asked about taking together, in rising
  /// order. It may have counted on this one's images, so they must never be left with those alone.
  [[nodiscard]] std::vector<std::uint64_t> doomed();
  void note_doomed(std::span<const std::byte> lives);

 private:
  [[nodiscard]] std::string list_of_leavers() const;
  std::string take(Ask ask, std::span<const std::byte> pieces);

  Channel node_;
  std::shared_ptr<Copies> copies_;
  const Site site_ = site_of_heir(node_);
  std::mutex mutex_;
  std::map<Rank, Mark> members_;
  std::vector<Mark> leavers_;
  std::set<std::uint64_t> doomed_;
  std::map<Rank, Reply> waiting_;
  bool is_taking_ = true;
  bool has_warned_ = false;
};

/// Adds the bytes of `value` to a question or an answer.
inline std::string& append(std::string& text, const wire::Packed auto& value) {
  return text.append(reinterpret_cast<const char*>(&value), sizeof value);
}

}  // namespace landfall::checkpoint
