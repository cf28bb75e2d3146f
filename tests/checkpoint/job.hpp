#pragma once

#include <deque>
#include <set>

#include "landfall/checkpoints.hpp"
#include "node/inner_posts.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test::saving {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::Each;
using testing::Field;
using testing::HasSubstr;

inline constexpr PartId part_count = 4;

/// A part has an empty block, a record and a tile, which differ with the part and the step.
inline Bytes block_of(std::uint64_t step, PartId part, BlockKey key) {
  return pattern(std::array{0UL, 100UL, mib + 1}.at(key), step * 1000 + part * 10UL + key);
}

inline auto all_succeed() { return Each(Field(&Error::code, ErrorCode::ok)); }
inline auto all_fail_with(ErrorCode code, const std::string& words) {
  return Each(AllOf(Field(&Error::code, code), Field(&Error::message, HasSubstr(words))));
}

inline auto all_refuse(const std::string& words) {
  return all_fail_with(ErrorCode::bad_checkpoint, words);
}
inline auto all_skip(const std::string& words) {
  return all_fail_with(ErrorCode::save_skipped, words);
}
inline auto all_try_again(const std::string& words) {
  return all_fail_with(ErrorCode::try_again, words);
}

inline std::set<fs::path> files_below(const fs::path& folder) {
  return {fs::recursive_directory_iterator(folder), {}};
}

/// A job in this process, whose members make each call together.
class Job {
 public:
  Job(Rank size, const CheckpointOptions& options, Configure configure = {})
      : Job(
            size, [=](Rank) { return options; }, std::move(configure)) {}
  Job(Rank size, std::function<CheckpointOptions(Rank)> options, Configure configure = {})
      : nodes(size, std::move(configure)), options_(std::move(options)) {
    nodes.start_keeper();
    for (Rank rank = 0; rank < size; ++rank) members.try_emplace(rank, nodes[rank], options_(rank));
    next_view();
  }

  void next_view() {
    for (auto& [rank, next] :
         on_all<NextView>([&](Rank rank, auto then) { nodes[rank].next_view(then); })) {
      if (!next.ok()) throw std::runtime_error(next.error.message);
      views[rank] = next.view;
    }
  }
  /// The control thread hands nothing over, so the rank goes with all that it holds.
  void close_abruptly(Rank rank) {
    if (!members.contains(rank)) return;
    const Inbox<bool> closes;
    detail::run_inner(nodes[rank], [&node = nodes[rank], closes] { closes(!node.close()); });
    closes.next();
    members.erase(rank);
  }
  void lose(Rank rank) {
    close_abruptly(rank);
    nodes.destroy(rank);
  }
  void replace(Rank rank) {
    close_abruptly(rank);
    nodes.replace(rank);
    make_member(rank);
  }
  void make_member(Rank rank) { members.try_emplace(rank, nodes[rank], options_(rank)); }

  [[nodiscard]] std::vector<PartId> parts_of(Rank rank) const {
    std::vector<PartId> parts;
    const std::vector<Rank> owners = deal_parts(views.at(rank), part_count);
    for (PartId part = 0; part < part_count; ++part) {
      if (owners[part] == rank) parts.push_back(part);
    }
    return parts;
  }
  std::vector<SavedBlock> blocks_of(Rank rank, std::uint64_t step) {
    std::vector<SavedBlock> blocks;
    for (const BlockKey key : {0, 1, 2}) {
      for (const PartId part : parts_of(rank))
        blocks.push_back({part, key, memory_.emplace_back(block_of(step, part, key))});
    }
    return blocks;
  }

  template <typename Result = Completion>
  std::map<Rank, Result> on_all(const auto& post) {
    std::map<Rank, Inbox<Result>> inboxes;
    for (const auto& [rank, member] : members) post(rank, inboxes[rank]);
    std::map<Rank, Result> results;
    for (const auto& [rank, inbox] : inboxes) results[rank] = inbox.next();
    return results;
  }
  std::vector<Error> errors_of(const auto& post) {
    std::vector<Error> errors;
    for (const auto& [rank, done] : on_all(post)) errors.push_back(done.error);
    return errors;
  }

  std::vector<Error> save(std::uint64_t step, bool to_folder = false) {
    auto errors = errors_of([&](Rank rank, auto done) {
      members.at(rank).save(step, blocks_of(rank, step), done, {.to_folder = to_folder});
    });
    for (Bytes& block : memory_) std::ranges::fill(block, std::byte{});
    return errors;
  }

  std::vector<Error> finish() {
    return errors_of([&](Rank rank, auto done) { members.at(rank).finish(done); });
  }

  /// Checks that all members get the same step, and the bytes of that step.
  std::vector<Error> restore() {
    std::vector<Error> errors;
    std::set<std::pair<Restored::State, std::uint64_t>> found;
    for (const auto& [rank, restored] : on_all<Restored>([&](Rank rank, auto then) {
           members.at(rank).restore(views[rank], parts_of(rank), then);
         })) {
      errors.push_back(restored.error);
      found.emplace(state = restored.state, step = restored.step);
      has_fallen_back = restored.has_fallen_back;
      may_start_again = restored.may_start_again;
      const bool has_blocks = restored.ok() && state == Restored::State::saved;
      EXPECT_EQ(restored.blocks.size(), has_blocks ? 3 * parts_of(rank).size() : 0);
      for (std::size_t i = 0; i < restored.blocks.size(); ++i) {
        const auto& [part, key, bytes] = restored.blocks[i];
        EXPECT_EQ(part, parts_of(rank).at(i / 3));
        EXPECT_TRUE(key == i % 3 && std::ranges::equal(bytes, block_of(step, part, key)));
      }
    }
    EXPECT_EQ(found.size(), 1);
    return errors;
  }
  void expect_to_resume_from(std::uint64_t expected) {
    next_view();
    EXPECT_THAT(restore(), all_succeed());
    EXPECT_EQ(step, expected);
  }
  void start_and_save(std::uint64_t first_step) {
    EXPECT_THAT(restore(), all_succeed());
    EXPECT_EQ(state, Restored::State::fresh);
    EXPECT_THAT(save(first_step), all_succeed());
  }

  Nodes nodes;
  std::map<Rank, View> views;
  // From the last restore.
  Restored::State state{};
  std::uint64_t step = 0;
  bool has_fallen_back = false;
  bool may_start_again = false;

 private:
  std::function<CheckpointOptions(Rank)> options_;
  std::deque<Bytes> memory_;

 public:
  std::map<Rank, Checkpoints> members;
};

class InAFolder : public testing::Test {
 protected:
  [[nodiscard]] std::size_t attempts() const {
    return std::distance(fs::directory_iterator(options_.folder), {});
  }
  [[nodiscard]] fs::path file(const std::string& name) const {
    return fs::directory_iterator(options_.folder)->path() / name;
  }

  TemporaryFolder folder_;
  CheckpointOptions options_{folder_.path() / "saves", "a test"};
};

}  // namespace landfall::test::saving
