#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "checkpoint/image.hpp"

namespace landfall::checkpoint {

/// Checkpoints in a shared folder. Every failure throws `bad_checkpoint`.
///
/// A process that was stopped and replaced may wake in the middle of any call here. So each attempt
/// at a checkpoint has a folder of its own, and nothing is ever overwritten.
class Folder {
 public:
  Folder(std::filesystem::path path, std::string subject)
      : path_(std::move(path)), subject_(std::move(subject)) {}

  /// Returns once the part would survive a power cut.
  void write(const Label& label, PartId part, std::span<const SavedBlock> blocks) const;
  [[nodiscard]] std::vector<RestoredBlock> read(const Label& label, PartId part) const;
  /// Throws unless this host sees the parts that all the others have written.
  void require_all_parts(const Label& label) const;

  /// Lets a later job resume from a checkpoint that the log has committed.
  void seal(const Label& label) const;
  /// The newest sealed checkpoint.
  [[nodiscard]] std::optional<Label> newest() const;

  // What these cannot remove is left for the next call.
  void remove(const Label& label) const;
  void remove_before(std::uint64_t sequence) const;

 private:
  [[nodiscard]] std::filesystem::path path_of(const Label& label) const;
  [[nodiscard]] std::filesystem::path path_of(const Label& label, PartId part) const;

  std::filesystem::path path_;
  std::string subject_;
};

}  // namespace landfall::checkpoint
