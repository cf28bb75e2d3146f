#pragma once

#include <algorithm>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "checkpoint/errand.hpp"
#include "checkpoint/image.hpp"
#include "checkpoint/lineage.hpp"
#include "checkpoint/subject.hpp"

namespace landfall::checkpoint {

/// One `checkpoint-NUMBER-HEX` in a folder. Number 0 is a draft, or is being removed.
struct Entry {
  std::uint64_t number = 0;
  std::uint64_t nonce = 0;

  static Entry of(const Label& label) { return {label.sequence, label.nonce}; }
  static Entry draft_of(const Label& label) { return {0, label.nonce}; }
  [[nodiscard]] std::string name() const;
  auto operator<=>(const Entry&) const = default;
};

bool has_layout_1(const Entry& entry);
/// Whether it is what a save has withdrawn of an older checkpoint, which shows that one had
/// counted.
bool is_superseded(const Entry& entry);

bool is_name_of_an_entry(const std::string& name);

/// The nonce of an empty file `checkpoint-start-HEX`, which stands for the checkpoint before the
/// first. It belongs to no run. Without it, "not begun" and "finished" would look the same.
using Start = std::uint64_t;
std::string name_of_start(Start start);

/// Random, but for the version of the folder's layout.
std::uint64_t new_nonce();

/// Where a checkpoint comes from. Layout 1 has no writer, and its nonce stands in for the history.
struct Origin {
  std::uint32_t writer = 0;   ///< The run's random number, plus the number of its view.
  std::uint32_t history = 0;  ///< Random in a job's first checkpoint, and the same in all later.
};

/// What a folder held at one moment.
struct Survey {
  enum class Fault : std::uint8_t { none, damage, other_subject };

  Entry newest{};  ///< The checkpoint that counts, whole or not. All zeros if there is none.
  Fault fault = Fault::none;
  std::string explanation{};  ///< Of the fault.
  // From its seal.
  Label label{};
  Origin origin{};
  Lineage lineage{};

  bool has_folder = false;
  std::vector<Start> starts{};
  std::vector<Entry> drafts{};
  std::vector<Entry> bars{};      ///< See `Folder::bar`.
  std::vector<Entry> outdated{};  ///< All the rest, but for rivals and those of another subject.
  Entry rival{};                  ///< One of this subject that is no ancestor, if there is any.
  Error unreadable{};             ///< Why an older seal, which may be a rival's, could not be read.

  [[nodiscard]] bool has_barred(const Entry& draft) const {
    return std::ranges::count(bars, draft.nonce, &Entry::nonce) > 0;
  }
  [[nodiscard]] bool has_start(Start start) const { return std::ranges::count(starts, start) > 0; }
};

/// One process's access to the checkpoints in a folder. A failure throws `bad_checkpoint` if it
/// proves that a file is missing or damaged, and otherwise `try_again`.
///
/// A process may be paused anywhere in these, and wake when others have gone on. So each change is
/// one rename of a name that never comes again. docs/internals/checkpoints.md has the rules.
class Folder {
 public:
  Folder(std::filesystem::path path, Subject subject)
      : path_(std::move(path)), subject_(std::move(subject)) {}

  [[nodiscard]] Survey survey(Errand& errand) const;
  /// Names a draft that shows that a checkpoint after the newest is missing. Empty if none does.
  [[nodiscard]] std::string find_gap(const Survey& survey, Errand& errand) const;
  /// Makes a client of a file server forget what it has learnt of the folder's path.
  void refresh() const;
  void refresh(const Entry& entry) const;
  [[nodiscard]] bool has(const Entry& entry) const;
  [[nodiscard]] bool has_blocks(const Label& label, PartId part) const;
  [[nodiscard]] std::vector<RestoredBlock> read(const Label& label, PartId part,
                                                Errand& errand) const;

  /// Makes the folder itself, if it is missing. A missing parent may be a missing mount, and
  /// throws.
  void make() const;
  /// Returns one of those starts, or else a new one, once it would survive a power cut. Throws at
  /// any sign of an earlier save.
  [[nodiscard]] Start begin(std::span<const Start> starts, Errand& errand) const;
  void make_draft(const Label& label) const;
  void write(const Label& label, PartId part, std::span<const SavedBlock> blocks,
             Errand& errand) const;
  void write_seal(const Label& label, Origin origin, const Lineage& lineage, Errand& errand) const;
  /// Returns once all that this process has written to the draft would survive a power cut.
  void flush_draft(const Label& label) const;
  /// Throws unless this host sees those files of the draft, each with at least a header.
  void require_written(const Label& label, std::span<const PartId> parts, Errand& errand) const;
  /// Turns the draft into a checkpoint, unless it lacks a part or has been withdrawn.
  void publish(const Label& label, Errand& errand) const;

  /// Makes the entry one that can never be published or restored, and returns its new name.
  [[nodiscard]] Entry withdraw(const Entry& entry, bool as_superseded) const;
  /// For a draft that this user may not withdraw. Puts an empty file under the name that it is to
  /// get, unless it has that name already. A folder cannot be renamed onto a file.
  void bar(const Entry& name) const;
  [[nodiscard]] bool is_barred(const Entry& name) const;
  /// Deletes what it can of the files of these parts, so that `erase` has little left to do.
  void thin_out(const Entry& withdrawn, std::span<const PartId> parts, Errand& errand) const;
  /// Deletes a withdrawn entry, and nothing that a link leads to.
  void erase(const Entry& withdrawn) const;
  /// Another user's stays under a sticky bit, which is no failure: nobody can resume from a start.
  void erase(Start start) const;
  void flush() const;

 private:
  /// Whatever else is in the folder is the user's.
  struct Listing {
    bool has_folder = false;
    std::vector<Entry> entries{};  ///< Highest first.
    std::vector<Start> starts{};

    bool operator==(const Listing&) const = default;
  };

  [[noreturn]] void fail_as_unseen(const std::filesystem::path& file) const;
  [[nodiscard]] Listing list() const;
  [[nodiscard]] Survey examine(const Entry& entry, Errand& errand) const;
  [[nodiscard]] Survey examine_all(Listing listing, Errand& errand) const;
  [[nodiscard]] Label label_in(const Entry& draft, Errand& errand) const;
  [[nodiscard]] Entry newest_of(std::span<const Entry> entries) const;
  [[nodiscard]] std::filesystem::path path_of(const Entry& entry) const;
  [[nodiscard]] std::filesystem::path path_of(const Entry& entry, PartId part) const;

  std::filesystem::path path_;
  Subject subject_;
};

}  // namespace landfall::checkpoint
