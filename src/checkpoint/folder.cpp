#include "checkpoint/folder.hpp"

#include <algorithm>
#include <bit>
#include <cinttypes>
#include <cstdio>
#include <optional>
#include <random>

#include "checkpoint/files.hpp"

namespace landfall::checkpoint {
namespace {

namespace fs = std::filesystem;

/// A seal is the image of this part. Its one block is the subject, with the origin as its key.
constexpr PartId seal_part = UINT32_MAX;

// In layout 1, all of a nonce was random.
constexpr std::uint64_t layout_version = 2;
constexpr unsigned random_bits = 40;

std::optional<Entry> entry_named(const std::string& name) {
  Entry entry;
  const int fields =
      std::sscanf(name.c_str(), "checkpoint-%18" SCNu64 "-%16" SCNx64, &entry.number, &entry.nonce);
  return fields == 2 && entry.name() == name ? std::optional(entry) : std::nullopt;
}

void make_folders(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) fail_to("make", path, error.value());
}

}  // namespace

std::string Entry::name() const { return fmt::format("checkpoint-{}-{:016x}", number, nonce); }

bool has_layout_1(const Entry& entry) { return entry.nonce >> random_bits != layout_version; }

std::uint64_t new_nonce() {
  std::random_device device;
  const std::uint64_t random = std::uniform_int_distribution<std::uint64_t>()(device);
  return layout_version << random_bits | random >> (64 - random_bits);
}

fs::path Folder::path_of(const Entry& entry) const { return path_ / entry.name(); }

fs::path Folder::path_of(const Entry& entry, PartId part) const {
  return path_of(entry) / (part == seal_part ? "sealed" : fmt::format("part-{}", part));
}

/// Highest first. Whatever else is there is the user's.
std::vector<Entry> Folder::list() const {
  std::vector<Entry> entries;
  std::error_code error;
  for (fs::directory_iterator file(path_, error), end; !error && file != end;
       file.increment(error)) {
    if (const auto entry = entry_named(file->path().filename())) entries.push_back(*entry);
  }
  if (error && error != std::errc::no_such_file_or_directory) fail_to("read", path_, error.value());
  std::ranges::sort(entries, std::greater());
  return entries;
}

Survey Folder::survey(Errand& errand) const {
  // A listing may miss an entry that is being renamed, and a seal may go before it has been read.
  constexpr int most_changes = 30;
  std::error_code ignored;
  const auto changed_at = fs::last_write_time(path_, ignored);
  std::vector<Entry> entries = list();
  for (int changes = 0, repeats = 0; changes < most_changes; changes += repeats == 0 ? 1 : 0) {
    Survey survey;
    const Error error = error_of([&] { survey = examine_all(entries, errand); });
    errand.reach(path_);
    const std::vector<Entry> before = std::exchange(entries, list());
    repeats = before == entries ? repeats + 1 : 0;
    // Slow listings may well miss a run's checkpoints twice, if it saves faster than they go.
    const bool may_have_missed =
        survey.newest.number == 0 && fs::last_write_time(path_, ignored) != changed_at;
    if (repeats < (may_have_missed ? 30 : 1)) continue;
    throw_if(error);
    return survey;
  }
  fail(ErrorCode::bad_checkpoint, "another run keeps changing {}", path_.string());
}

Entry Folder::newest_of(std::span<const Entry> entries) const {
  // In layout 1 a draft had its number from the start. A gap below it shows a lost seal.
  const auto published = std::ranges::find_if(entries, [this](const Entry& entry) {
    return entry.number > 0 && (!has_layout_1(entry) || is_there(path_of(entry, seal_part)));
  });
  Entry newest = published != entries.end() ? *published : Entry();
  std::uint64_t reached = newest.number;
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (entry->number == reached + 1) ++reached;
  }
  return !entries.empty() && entries.front().number > reached ? entries.front() : newest;
}

Survey Folder::examine_all(std::vector<Entry> entries, Errand& errand) const {
  std::vector<Entry> bars;
  std::erase_if(entries, [&](const Entry& entry) {
    if (entry.number == 0 || !is_barred(entry)) return false;
    bars.push_back(entry);
    return true;
  });
  const Entry newest = newest_of(entries);
  Survey survey =
      newest.number > 0 ? examine(newest, errand) : examine_drafts(entries, bars, newest, errand);
  survey.bars = std::move(bars);
  bool knows_history = survey.label.sequence > 0;
  // Layout 1 names no history, but what one job has left has an unbroken series of numbers.
  std::uint64_t next_in_series = has_layout_1(newest) ? newest.number - 1 : 0;
  for (const Entry& entry : entries) {
    if (entry.number == 0) {
      survey.drafts.push_back(entry);
    } else if (entry != newest) {
      Survey older;
      if (Error error = error_of([&] { older = examine(entry, errand); })) {
        survey.unreadable = std::move(error.message);
        continue;
      }
      if (older.fault == Survey::Fault::other_subject) continue;
      const bool is_sound = older.label.sequence > 0;
      // A job that starts again above a damaged seal must not leave two histories.
      if (is_sound && !std::exchange(knows_history, true))
        survey.origin.history = older.origin.history;
      const bool is_kin = (is_sound && older.origin.history == survey.origin.history) ||
                          (has_layout_1(entry) && entry.number == next_in_series);
      if (is_kin && has_layout_1(entry)) next_in_series = entry.number - 1;
      if (is_sound && !is_kin) {
        survey.rival = std::max(survey.rival, entry);
      } else {
        survey.outdated.push_back(entry);
      }
    }
  }
  return survey;
}

/// A backup that was made during a save may have its draft, and not the checkpoint before it.
Survey Folder::examine_drafts(std::span<const Entry> entries, std::span<const Entry> bars,
                              const Entry& newest, Errand& errand) const {
  for (const Entry& draft : entries) {
    if (draft.number > 0 || std::ranges::count(bars, draft.nonce, &Entry::nonce) > 0) continue;
    Label label;
    std::error_code error;
    for (fs::directory_iterator file(path_of(draft), error), end;
         !error && file != end && label.sequence == 0; file.increment(error)) {
      if (std::error_code unknown; file->is_regular_file(unknown))
        error_of([&] { label = claimed_label(read_file(*file, errand, empty_image_bytes)); });
    }
    // What has been withdrawn has another nonce in its name.
    if (label.sequence <= newest.number + 1 || label.nonce != draft.nonce) continue;
    return {
        .fault = Survey::Fault::damage,
        .explanation = fmt::format(
            "{} is an unfinished save, and the checkpoint before it is missing: rename it to {} "
            "if it has all its files, or else remove it to start from {}",
            path_of(draft).string(), Entry::of(label).name(),
            newest.number > 0 ? newest.name() : "the beginning")};
  }
  return {};
}

/// A seal that cannot be read, or that a later release has written, may be sound. That throws.
Survey Folder::examine(const Entry& entry, Errand& errand) const {
  const std::string path = path_of(entry, seal_part);
  const auto damage = [&](std::string text) {
    return Survey{entry, Survey::Fault::damage, std::move(text)};
  };
  errand.reach(path);
  if (!is_there(path))
    return damage(path +
                  " is missing: put it back, or remove its folder to do without that checkpoint");
  const Pinned image = read_file(path, errand);
  Contents seal;
  if (const Error error = error_of([&] { seal = read_image(image, path); })) {
    if (error.code != ErrorCode::bad_checkpoint || has_later_format(image)) throw_if(error);
    return damage(error.message);
  }
  if (seal.part != seal_part || seal.blocks.size() != 1 || seal.label.parts > max_parts ||
      Entry::of(seal.label) != entry) {
    return damage(path + " is not the seal of that checkpoint");
  }
  const auto text = seal.blocks.front().bytes.as<char>();
  const std::string_view subject(text.data(), text.size());
  if (!subject_.matches(subject)) {
    return {entry, Survey::Fault::other_subject,
            fmt::format("{} holds a checkpoint of {:?}, and this job is {:?}: use another folder",
                        path_.string(), title_of(subject), title_of(subject_.text))};
  }
  auto origin = std::bit_cast<Origin>(seal.blocks.front().key);
  if (has_layout_1(entry)) origin.history = static_cast<std::uint32_t>(entry.nonce);
  return {.newest = entry, .label = seal.label, .origin = origin};
}

bool Folder::has(const Entry& entry) const { return is_there(path_of(entry)); }

bool Folder::has_blocks(const Label& label, PartId part) const {
  const fs::path path = path_of(Entry::of(label), part);
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  if (error == std::errc::no_such_file_or_directory) return false;
  if (error) fail_to("read", path, error.value());
  return size > empty_image_bytes;
}

std::vector<RestoredBlock> Folder::read(const Label& label, PartId part, Errand& errand) const {
  const fs::path path = path_of(Entry::of(label), part);
  return read_part(read_file(path, errand), label, part, path.string());
}

void Folder::make() const { make_folders(path_); }

void Folder::make_draft(const Label& label) const { make_folders(path_of(Entry::draft_of(label))); }

void Folder::write(const Label& label, PartId part, std::span<const SavedBlock> blocks,
                   Errand& errand) const {
  write_file(path_of(Entry::draft_of(label), part), {label, part, blocks}, errand);
}

void Folder::write_seal(const Label& label, Origin origin, Errand& errand) const {
  const SavedBlock subject{.key = std::bit_cast<BlockKey>(origin), .bytes = subject_.text};
  write(label, seal_part, {&subject, 1}, errand);
}

void Folder::flush_draft(const Label& label) const {
  flush_folder(path_of(Entry::draft_of(label)));
}

void Folder::publish(const Label& label, Errand& errand) const {
  const fs::path draft = path_of(Entry::draft_of(label));
  // A container may see a folder, and yet keep what it writes there to itself.
  for (PartId part = 0; part < label.parts; ++part) {
    const std::string path = path_of(Entry::draft_of(label), part);
    errand.reach(path);
    if (is_there(path)) continue;
    fail(ErrorCode::bad_checkpoint, "all hosts must share {}, but this one does not see {}",
         path_.string(), path);
  }
  if (!move_if_there(draft, path_of(Entry::of(label)))) fail_to("rename", draft, ENOENT);
  flush();
}

Entry Folder::withdraw(const Entry& entry) const {
  const Entry withdrawn{0, new_nonce()};
  move_if_there(path_of(entry), path_of(withdrawn));
  return withdrawn;
}

void Folder::bar(const Entry& name) const { make_empty_file(path_of(name)); }

bool Folder::is_barred(const Entry& name) const {
  std::error_code is_no_file;
  return !has_layout_1(name) && fs::file_size(path_of(name), is_no_file) == 0;
}

void Folder::erase(const Entry& withdrawn) const {
  std::error_code error;
  fs::remove_all(path_of(withdrawn), error);
  if (error && has(withdrawn)) fail_to("remove", path_of(withdrawn), error.value());
}

void Folder::flush() const { flush_folder(path_); }

}  // namespace landfall::checkpoint
