#include "checkpoint/folder.hpp"

#include <algorithm>
#include <bit>
#include <cinttypes>
#include <cstdio>
#include <optional>
#include <random>

#include "checkpoint/files.hpp"
#include "checkpoint/signs.hpp"

namespace landfall::checkpoint {
namespace {

namespace fs = std::filesystem;

/// A seal is the image of this part. Its first block is the subject, with the origin as its key. A
/// second has the lineage, if that is not empty.
constexpr PartId seal_part = UINT32_MAX;

// In layout 1, all of a nonce was random.
constexpr std::uint64_t layout_version = 3;
/// Layout 4 adds only the names of superseded checkpoints. All others keep the version 3.
constexpr std::uint64_t superseded_version = 4;
constexpr unsigned random_bits = 40;

std::optional<Entry> entry_named(const std::string& name) {
  Entry entry;
  const int fields =
      std::sscanf(name.c_str(), "checkpoint-%18" SCNu64 "-%16" SCNx64, &entry.number, &entry.nonce);
  return fields == 2 && entry.name() == name ? std::optional(entry) : std::nullopt;
}

std::optional<Start> start_named(const std::string& name) {
  Start start = 0;
  const int fields = std::sscanf(name.c_str(), "checkpoint-start-%16" SCNx64, &start);
  return fields == 1 && name_of_start(start) == name ? std::optional(start) : std::nullopt;
}

std::string name_of_part(PartId part) {
  return part == seal_part ? "sealed" : fmt::format("part-{}", part);
}

std::uint64_t layout_of(const Entry& entry) {
  const std::uint64_t version = entry.nonce >> random_bits;
  return version >= 2 && version <= layout_version ? version : 1;
}

std::uint64_t new_nonce_of(std::uint64_t version) {
  std::random_device device;
  const std::uint64_t random = std::uniform_int_distribution<std::uint64_t>()(device);
  return version << random_bits | random >> (64 - random_bits);
}

void make_folder(const fs::path& path) {
  std::error_code error;
  fs::create_directory(path, error);
  if (error == std::errc::no_such_file_or_directory) {
    fail(
        ErrorCode::try_again,
        "cannot make {}, since the folder above it is missing: mount it, or make it if the work is "
        "to start from the beginning",
        path.string());
  }
  if (error) fail_to("make", path, error.value());
}

}  // namespace

std::string Entry::name() const { return fmt::format("checkpoint-{}-{:016x}", number, nonce); }

bool has_layout_1(const Entry& entry) { return layout_of(entry) == 1; }

bool is_superseded(const Entry& entry) {
  return entry.number == 0 && entry.nonce >> random_bits == superseded_version;
}

bool is_name_of_an_entry(const std::string& name) { return entry_named(name).has_value(); }

std::string name_of_start(Start start) { return fmt::format("checkpoint-start-{:016x}", start); }

std::uint64_t new_nonce() { return new_nonce_of(layout_version); }

fs::path Folder::path_of(const Entry& entry) const { return path_ / entry.name(); }

fs::path Folder::path_of(const Entry& entry, PartId part) const {
  return path_of(entry) / name_of_part(part);
}

void Folder::refresh() const { refresh_names(path_); }

void Folder::refresh(const Entry& entry) const { refresh_names(entry.name(), path_); }

Folder::Listing Folder::list() const {
  const std::optional<std::vector<std::string>> names = names_in(path_);
  if (!names) return {};
  Listing listing{.has_folder = true};
  for (const std::string& name : *names) {
    if (const auto entry = entry_named(name)) listing.entries.push_back(*entry);
    if (const auto start = start_named(name)) listing.starts.push_back(*start);
  }
  std::ranges::sort(listing.entries, std::greater());
  std::ranges::sort(listing.starts);
  return listing;
}

Survey Folder::survey(Errand& errand) const {
  // A listing may miss an entry that is being renamed, and a seal may go before it has been read.
  constexpr int most_changes = 30;
  refresh();
  std::error_code ignored;
  const auto changed_at = fs::last_write_time(path_, ignored);
  Listing listing = list();
  for (int changes = 0, repeats = 0; changes < most_changes; changes += repeats == 0 ? 1 : 0) {
    Survey survey;
    const Error error = error_of([&] { survey = examine_all(listing, errand); });
    errand.reach(path_);
    const Listing before = std::exchange(listing, list());
    repeats = before == listing ? repeats + 1 : 0;
    // Slow listings may well miss a run's checkpoints twice, if it saves faster than they go.
    const bool may_have_missed =
        survey.newest.number == 0 && fs::last_write_time(path_, ignored) != changed_at;
    if (repeats < (may_have_missed ? 30 : 1)) continue;
    throw_if(error);
    return survey;
  }
  fail(ErrorCode::try_again, "another run keeps changing {}", path_.string());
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

Survey Folder::examine_all(Listing listing, Errand& errand) const {
  std::vector<Entry>& entries = listing.entries;
  std::vector<Entry> bars;
  std::erase_if(entries, [&](const Entry& entry) {
    refresh(entry);
    if (entry.number == 0 || !is_barred(entry)) return false;
    bars.push_back(entry);
    return true;
  });
  const Entry newest = newest_of(entries);
  Survey survey = newest.number > 0 ? examine(newest, errand) : Survey();
  survey.has_folder = listing.has_folder;
  survey.starts = std::move(listing.starts);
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
        survey.unreadable = std::move(error);
        continue;
      }
      if (older.fault == Survey::Fault::other_subject) continue;
      const bool is_sound = older.label.sequence > 0;
      // A job whose last seal was damaged while it ran must not leave two histories.
      if (is_sound && !std::exchange(knows_history, true)) {
        survey.origin.history = older.origin.history;
        survey.lineage = older.lineage;
      }
      const bool is_ancestor =
          is_sound && older.origin.history == survey.origin.history &&
          older.lineage.run_at(entry.number) == survey.lineage.run_at(entry.number);
      const bool is_kin = is_ancestor || (has_layout_1(entry) && entry.number == next_in_series);
      if (is_kin && has_layout_1(entry)) next_in_series = entry.number - 1;
      if (is_sound && !is_kin) {
        survey.rival = std::max(survey.rival, entry);
      } else {
        survey.outdated.push_back(entry);
      }
    }
  }
  if (newest.number == 0) {
    survey.explanation = find_gap(survey, errand);
    if (!survey.explanation.empty()) survey.fault = Survey::Fault::damage;
  }
  return survey;
}

/// All zeros if no file has a header yet. Files may go meanwhile, as another run deletes the draft.
Label Folder::label_in(const Entry& draft, Errand& errand) const {
  if (std::error_code unknown; fs::is_regular_file(path_of(draft), unknown)) return {};
  if (is_private(path_of(draft))) return {};
  for (const std::string& name : names_in(path_of(draft)).value_or(std::vector<std::string>())) {
    const fs::path file = path_of(draft) / name;
    if ((name != "sealed" && !name.starts_with("part-")) || is_private(file)) continue;
    Label label;
    const Error error =
        error_of([&] { label = claimed_label(read_file(file, errand, empty_image_bytes)); });
    if (error && is_there(file)) throw Exception(ErrorCode::try_again, error.message);
    if (label.sequence > 0) return label;
  }
  return {};
}

/// A backup that was made during a save may have its draft, and not what came before it.
std::string Folder::find_gap(const Survey& survey, Errand& errand) const {
  const Entry& newest = survey.newest;
  for (const Entry& draft : survey.drafts) {
    if (survey.has_barred(draft)) continue;
    if (newest.number == 0 && is_superseded(draft)) {
      return fmt::format(
          "{} is what was left of an old checkpoint, and the later one is missing: put that back, "
          "or "
          "remove this to start from the beginning",
          path_of(draft).string());
    }
    const Label label = label_in(draft, errand);
    // What has been withdrawn has another nonce in its name.
    if (label.sequence == 0 || label.nonce != draft.nonce) continue;
    // Layout 2 had no starts. There, a first save that has no seal was never confirmed.
    const bool may_be_first = newest.number > 0 || !survey.starts.empty() ||
                              (layout_of(draft) < 3 && !is_there(path_of(draft, seal_part)));
    if (label.sequence <= newest.number + 1 && may_be_first) continue;
    return fmt::format(
        "{} is an unfinished save, and the {} before it is missing: rename it to {} if it has all "
        "its files, or else remove it to start from {}",
        path_of(draft).string(), label.sequence > 1 ? "checkpoint" : "start file",
        Entry::of(label).name(), newest.number > 0 ? newest.name() : "the beginning");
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
  if (seal.part != seal_part || seal.blocks.empty() || seal.blocks.size() > 2 ||
      seal.label.parts > max_parts || Entry::of(seal.label) != entry) {
    return damage(path + " is not the seal of that checkpoint");
  }
  const auto text = seal.blocks.front().bytes.as<char>();
  const std::string_view subject(text.data(), text.size());
  if (layout_of(entry) < 3 ? !subject_.matches_released(subject) : subject != subject_.text) {
    return {entry, Survey::Fault::other_subject,
            path_.string() + " holds " + subject_.explain_mismatch(subject)};
  }
  auto origin = std::bit_cast<Origin>(seal.blocks.front().key);
  if (has_layout_1(entry)) origin.history = static_cast<std::uint32_t>(entry.nonce);
  Lineage lineage;
  auto turns =
      seal.blocks.size() > 1 ? seal.blocks[1].bytes.as<std::byte>() : std::span<const std::byte>();
  for (; turns.size() >= sizeof(Lineage::Turn); turns = turns.subspan(sizeof(Lineage::Turn)))
    lineage.add(wire::load<Lineage::Turn>(turns));
  return {.newest = entry, .label = seal.label, .origin = origin, .lineage = std::move(lineage)};
}

bool Folder::has(const Entry& entry) const { return is_there(path_of(entry)); }

bool Folder::has_blocks(const Label& label, PartId part) const {
  // A part that is away may come back.
  return size_of(path_of(Entry::of(label), part)) != empty_image_bytes;
}

std::vector<RestoredBlock> Folder::read(const Label& label, PartId part, Errand& errand) const {
  const fs::path path = path_of(Entry::of(label), part);
  return read_part(read_file(path, errand), label, part, path.string());
}

void Folder::make() const { make_folder(path_); }

Start Folder::begin(std::span<const Start> starts, Errand& errand) const {
  require_no_sign_of_a_save(path_, subject_, errand);
  // Under a sticky bit, another user's start outlasts `finish`, and so would shut out no twin.
  const auto own = std::ranges::find_if(
      starts, [this](Start start) { return is_this_users(path_ / name_of_start(start)); });
  const Start start = own != starts.end() ? *own : new_nonce();
  if (own == starts.end()) {
    make();
    make_empty_file(path_ / name_of_start(start));
  }
  flush();
  return start;
}

void Folder::make_draft(const Label& label) const { make_folder(path_of(Entry::draft_of(label))); }

void Folder::write(const Label& label, PartId part, std::span<const SavedBlock> blocks,
                   Errand& errand) const {
  write_file(path_of(Entry::draft_of(label), part), {label, part, blocks}, errand);
}

void Folder::write_seal(const Label& label, Origin origin, const Lineage& lineage,
                        Errand& errand) const {
  std::vector<SavedBlock> blocks{{.key = std::bit_cast<BlockKey>(origin), .bytes = subject_.text}};
  if (!lineage.turns.empty()) blocks.push_back({.bytes = std::as_bytes(std::span(lineage.turns))});
  const std::uint32_t version = lineage.turns.empty() ? 1 : 2;
  write_file(path_of(Entry::draft_of(label), seal_part), {label, seal_part, blocks, version},
             errand);
}

void Folder::flush_draft(const Label& label) const {
  flush_folder(path_of(Entry::draft_of(label)));
}

/// A container may see a folder, and yet keep what it writes there to itself.
void Folder::fail_as_unseen(const fs::path& file) const {
  fail(ErrorCode::try_again, "all hosts must share {}, but this one does not see {}",
       path_.string(), file.string());
}

void Folder::require_written(const Label& label, std::span<const PartId> parts,
                             Errand& errand) const {
  refresh(Entry::draft_of(label));
  for (const PartId part : parts) {
    const std::string path = path_of(Entry::draft_of(label), part);
    errand.reach(path);
    const std::optional<std::uint64_t> size = size_of(path);
    if (!size) fail_as_unseen(path);
    if (*size < empty_image_bytes)
      fail(ErrorCode::try_again, "the file server has kept only {} bytes of {}", *size, path);
  }
}

void Folder::publish(const Label& label, Errand& errand) const {
  const fs::path draft = path_of(Entry::draft_of(label));
  refresh();
  require_written(label, {&seal_part, 1}, errand);
  // One listing shows that the members have all written to the leader's folder.
  std::vector<std::string> names = names_in(draft).value_or(std::vector<std::string>());
  std::ranges::sort(names);
  for (PartId part = 0; part < label.parts; ++part) {
    if (!std::ranges::binary_search(names, name_of_part(part)))
      fail_as_unseen(draft / name_of_part(part));
  }
  if (!move_if_there(draft, path_of(Entry::of(label)))) fail_to("rename", draft, ENOENT);
  flush();
}

Entry Folder::withdraw(const Entry& entry, bool as_superseded) const {
  const Entry withdrawn{0, new_nonce_of(as_superseded ? superseded_version : layout_version)};
  move_if_there(path_of(entry), path_of(withdrawn));
  return withdrawn;
}

void Folder::bar(const Entry& name) const { make_empty_file(path_of(name)); }

bool Folder::is_barred(const Entry& name) const {
  std::error_code is_no_file;
  return !has_layout_1(name) && fs::file_size(path_of(name), is_no_file) == 0;
}

void Folder::thin_out(const Entry& withdrawn, std::span<const PartId> parts, Errand& errand) const {
  std::vector<std::string> names;
  std::ranges::transform(parts, std::back_inserter(names), name_of_part);
  refresh(withdrawn);
  try_to_unlink(path_of(withdrawn), names, errand);
}

void Folder::erase(const Entry& withdrawn) const {
  std::error_code error;
  fs::remove_all(path_of(withdrawn), error);
  if (error && has(withdrawn)) fail_to("remove", path_of(withdrawn), error.value());
}

void Folder::erase(Start start) const {
  const fs::path path = path_ / name_of_start(start);
  std::error_code error;
  fs::remove(path, error);
  if (error && (error != std::errc::operation_not_permitted || is_this_users(path)))
    fail_to("remove", path, error.value());
}

void Folder::flush() const { flush_folder(path_); }

}  // namespace landfall::checkpoint
