#include "checkpoint/protocol.hpp"

#include <algorithm>
#include <random>

#include "checkpoint/failure.hpp"

namespace landfall::checkpoint {
namespace {

// A commit's note is this and a label.
constexpr std::string_view saved_note = "LFCKPT1 saved ";

std::string note_for(const Label& label) {
  return std::string(saved_note).append(reinterpret_cast<const char*>(&label), sizeof label);
}

Label label_in(std::string_view note) {
  if (!note.starts_with(saved_note) || note.size() != saved_note.size() + sizeof(Label)) {
    fail(ErrorCode::invalid_argument,
         "the job's last commit is not a checkpoint: the program must not call View::commit too");
  }
  return wire::load<Label>(std::as_bytes(std::span(note.substr(saved_note.size()))));
}

/// `blocks` is sorted by part.
void for_each_part(std::span<const SavedBlock> blocks, const auto& visit) {
  while (!blocks.empty()) {
    const PartId part = blocks.front().part;
    const auto count =
        std::ranges::upper_bound(blocks, part, {}, &SavedBlock::part) - blocks.begin();
    visit(part, blocks.first(count));
    blocks = blocks.subspan(count);
  }
}

}  // namespace

Protocol::Protocol(const CheckpointOptions& options)
    : options_hash_(crc64(std::as_bytes(std::span(options.subject)), options.folder.empty())) {
  if (!options.folder.empty()) folder_.emplace(options.folder, options.subject);
}

Restored Protocol::restore(const View& view, std::vector<PartId> parts) {
  if (view.committed() && view.committed()->number == final_commit) stage_ = Stage::finished;
  if (stage_ == Stage::finished) return {.state = Restored::State::finished};
  if (!group_ || group_->view().number() != view.number()) {
    stage_ = Stage::outside;
    group_.emplace(view);
  }
  if (stage_ == Stage::outside) enter(view);
  if (written_) commit_written();
  if (last_.sequence == 0) return {};

  std::ranges::sort(parts);
  parts.erase(std::unique(parts.begin(), parts.end()), parts.end());
  return {.state = Restored::State::saved, .step = last_.step, .blocks = read(parts)};
}

/// Finds the checkpoint that counts: the log's, or failing that one that an earlier job has left.
void Protocol::enter(const View& view) {
  written_.reset();
  const std::uint64_t leaders_hash = group_->leaders(options_hash_);
  Label found;
  group_->together([&] {
    if (leaders_hash != options_hash_) {
      fail(ErrorCode::invalid_argument,
           "its checkpoints differ from rank {}'s in their subject, or in having a folder",
           group_->rank_at(0));
    }
    if (view.committed()) {
      found = label_in(view.committed()->note);
    } else if (folder_ && group_->leads()) {
      found = folder_->newest().value_or(Label());
    }
  });
  last_ = group_->leaders(found);
  copies_.keep_only(last_);
  stage_ = Stage::open;
}

std::vector<RestoredBlock> Protocol::read(const std::vector<PartId>& parts) {
  if (!folder_) copies_.spread(*group_, last_, parts);
  std::vector<RestoredBlock> blocks;
  group_->together([&] {
    for (const PartId part : parts) {
      if (part >= last_.parts) {
        fail(ErrorCode::invalid_argument, "there is no part {} in a checkpoint of {}", part,
             last_.parts);
      }
      std::ranges::move(folder_ ? folder_->read(last_, part)
                                : read_part(copies_.at(last_, part), last_, part,
                                            fmt::format("the copy of part {}", part)),
                        std::back_inserter(blocks));
    }
  });
  return blocks;
}

void Protocol::save(std::uint64_t step, std::vector<SavedBlock> blocks) {
  if (stage_ != Stage::open)
    fail(ErrorCode::invalid_argument, "`save` must come after `restore` and before `finish`");
  // Until it is known which of the two counts, neither may be dropped to make room for a third.
  if (written_) commit_written();
  copies_.keep_only(last_);

  std::ranges::stable_sort(blocks, {}, &SavedBlock::part);
  const Label label = name_next(step, blocks);
  try {
    write(label, blocks);
  } catch (const Exception& error) {
    if (folder_ && group_->leads() && is_agreed(error.code())) folder_->remove(label);
    throw;
  }
  written_ = label;
  commit_written();
}

/// Also checks that the members' blocks make up one checkpoint.
Label Protocol::name_next(std::uint64_t step, std::span<const SavedBlock> blocks) {
  std::random_device device;
  const std::uint64_t own_parts = blocks.empty() ? 0 : std::uint64_t{blocks.back().part} + 1;
  const auto merge = [](Label lower, const Label& higher) {
    lower.parts = std::max(lower.parts, higher.parts);
    return lower;
  };
  const Label own{last_.sequence + 1, std::uniform_int_distribution<std::uint64_t>()(device), step,
                  own_parts};
  const Label label = group_->reduce(std::vector{own}, merge).front();
  if (label.parts > max_parts) {
    fail(ErrorCode::invalid_argument,
         "a checkpoint has at most {} parts, and one has the number {}", max_parts,
         label.parts - 1);
  }

  // The last two count the members that have another step, and the null buffers.
  std::vector<std::uint32_t> counts(label.parts + 2);
  for_each_part(blocks, [&](PartId part, auto) { counts[part] = 1; });
  counts[label.parts] = step != label.step ? 1 : 0;
  counts.back() = std::ranges::any_of(blocks, [](const SavedBlock& block) {
    return block.bytes.bytes().data() == nullptr && !block.bytes.bytes().empty();
  });
  counts = group_->reduce(std::move(counts), Reduce::sum);
  if (counts.back() != 0) fail(ErrorCode::invalid_argument, "a block to save is a null pointer");
  if (counts[label.parts] != 0) {
    fail(ErrorCode::invalid_argument, "rank {} saves step {}, and other members another",
         group_->rank_at(0), label.step);
  }
  for (PartId part = 0; part < label.parts; ++part) {
    if (counts[part] == 1) continue;
    fail(ErrorCode::invalid_argument, "{} members save part {}, and exactly one must", counts[part],
         part);
  }
  return label;
}

void Protocol::write(const Label& label, std::span<const SavedBlock> blocks) {
  group_->together([&] {
    for_each_part(blocks, [&](PartId part, std::span<const SavedBlock> its_blocks) {
      folder_ ? folder_->write(label, part, its_blocks)
              : copies_.add(label, part, make_image(label, part, its_blocks));
    });
  });
  if (!folder_) return copies_.spread(*group_, label, {});
  group_->together([&] {
    if (group_->leads()) folder_->require_all_parts(label);
  });
}

void Protocol::commit_written() {
  commit({written_->sequence, note_for(*written_)});
  if (folder_) {
    group_->together([&] {
      if (!group_->leads()) return;
      folder_->seal(*written_);
      folder_->remove_before(written_->sequence);
    });
  }
  last_ = *std::exchange(written_, std::nullopt);
  copies_.keep_only(last_);
}

void Protocol::finish() {
  if (stage_ == Stage::finished) return;
  if (stage_ == Stage::outside)
    fail(ErrorCode::invalid_argument, "`finish` must come after `restore`");
  stage_ = Stage::finishing;
  written_.reset();
  group_->together([] {});  // Until a member has called, its results may not be safe.
  commit({final_commit});
  if (folder_) {
    group_->together([&] {
      // That includes any checkpoint whose commit is in doubt.
      if (group_->leads()) folder_->remove_before(last_.sequence + 2);
    });
  }
  stage_ = Stage::finished;
  copies_ = {};
}

/// All members commit, so that each has the entry in its copy of the log before any drops the last
/// checkpoint. A keeper that is down costs this checkpoint, and the view goes on.
void Protocol::commit(Commit commit) {
  group_->together([&] {
    const Error error = block_on([&](Callback done) {
                          group_->view().commit(std::move(commit), std::move(done));
                        }).error;
    if (!error) return;
    const bool ends_view = error.code == ErrorCode::revoked || error.code == ErrorCode::replaced ||
                           error.code == ErrorCode::closed;
    throw Exception(ends_view ? error.code : ErrorCode::bad_checkpoint, error.message);
  });
}

}  // namespace landfall::checkpoint
