#include "replay/resume/images.hpp"

#include <algorithm>
#include <set>

#include <fmt/format.h>

namespace landfall::replay {

Images::Images(const Layout& layout, Rank rank) : index_image(layout.hands().size()) {
  for (Rank part = 0; part < layout.hands().size(); ++part) {
    const Hands& hands = layout.hands()[part];
    if (hands.front().rank == rank) of_part[part] = part;
    for (const Hand& hand : std::span(hands).subspan(1)) {
      index.push_back(part);
      if (hand.rank == rank) of_part[part] = index_image + index.size();
    }
  }
}

SavedState::SavedState(const Layout& layout, Rank rank, Restore restore)
    : restore_(std::move(restore)), index_image_(layout.hands().size()) {
  const std::vector<Rank> parts = layout.parts_of(rank);
  std::vector<Rank> digested = parts;
  std::erase_if(digested, [&](Rank part) { return layout.hands()[part].front().rank != rank; });
  std::vector<PartId> images = parts;
  images.push_back(index_image_);
  const Restored first = restore_(images);
  is_finished_ = first.state == Restored::State::finished;
  cut_ = static_cast<Position>(first.step);
  take(first, digested);
  if (!index_.empty()) take(restore_(further_images_of(parts)), digested);
}

void SavedState::take(const Restored& restored, const std::vector<Rank>& digested_parts) {
  for (const auto& [image, key, bytes] : restored.blocks) {
    if (image == index_image_) {
      index_.assign(bytes.as<Rank>().begin(), bytes.as<Rank>().end());
    } else if (key != digest_key) {
      blocks_.emplace(key, bytes);
    } else if (bytes.size() != sizeof digest_) {
      throw Exception(ErrorCode::invalid_argument, "the checkpoint has a digest of another size");
    } else if (const Rank part = image < index_image_ ? image : index_.at(image - index_image_ - 1);
               std::ranges::binary_search(digested_parts, part)) {
      digest_ += bytes.as<std::uint64_t>().front();
    }
  }
}

std::vector<PartId> SavedState::further_images_of(const std::vector<Rank>& parts) const {
  std::vector<PartId> images;
  for (PartId entry = 0; entry < index_.size(); ++entry) {
    if (std::ranges::binary_search(parts, index_[entry]))
      images.push_back(index_image_ + 1 + entry);
  }
  return images;
}

std::vector<Pinned> SavedState::blocks_for(const Remainder& rest) {
  // If a spread part had used a block on one rank and not yet on another, its maker has saved it.
  if (!index_.empty()) {
    std::set<Rank> makers;
    for (BlockIndex task = 0; task < rest.given; ++task) {
      if (!blocks_.contains(rest.part.blocks[task].position)) makers.insert(rest.makers[task]);
    }
    std::vector<PartId> images = further_images_of({makers.begin(), makers.end()});
    images.insert(images.end(), makers.begin(), makers.end());
    take(restore_(images), {});
  }
  std::vector<Pinned> given;
  for (const Part::Block& block : std::span(rest.part.blocks).first(rest.given)) {
    const auto found = blocks_.find(block.position);
    if (found == blocks_.end()) {
      throw Exception(ErrorCode::invalid_argument,
                      fmt::format("the checkpoint lacks the block of task {}", block.task_id));
    }
    given.push_back(found->second);
  }
  return given;
}

}  // namespace landfall::replay
