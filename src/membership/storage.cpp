#include "membership/storage.hpp"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/text.hpp"
#include "membership/abort.hpp"
#include "membership/keeper_line.hpp"
#include "membership/kept_folder.hpp"
#include "membership/transcript.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

/// In a job folder each is a file, and a keeper serves nobody else while it reads them.
constexpr std::size_t most_entries_in_a_read = 256;
constexpr std::string_view entry_prefix = "log-";
constexpr std::string_view volume_prefix = "volume-";

/// Reads entries through `at` until it has none, one answer would be full, or the volume ends.
template <typename At>
std::vector<Entry> read_some(std::uint64_t from, At at) {
  std::vector<Entry> entries;
  for (std::size_t bytes = 0; bytes < piece_bytes && entries.size() < most_entries_in_a_read;) {
    std::optional<Entry> entry = at(from);
    if (!entry) break;
    bytes += entry->members.size() * sizeof(wire::Member) + entry->text.size();
    from += entries.emplace_back(std::move(*entry)).indices();
    if (from % volume_size == 0) break;
  }
  return entries;
}

/// A flush would slow each commit, and the ranks have copies. So an entry of up to one page is not
/// flushed, and a crash of its writer's host leaves it whole or blank.
constexpr std::size_t most_unflushed_bytes = 4096;

bool is_blank(std::string_view bytes) {
  return bytes.find_first_not_of('\0') == std::string_view::npos;
}

class FolderStorage final : public Storage {
 public:
  explicit FolderStorage(const std::string& path) : folder_(path) { folder_.claim(); }

  /// A slow writer may fill an index again whose file has been swept away. So the volume is looked
  /// for last, and overrules the files.
  std::vector<Entry> read(std::uint64_t from) override {
    std::vector<Entry> entries = read_files(from);
    const std::string name = file_of_volume(from / volume_size);
    const auto bytes = from < volume_size ? std::nullopt : folder_.read(name);
    if (!bytes) return entries;
    const std::string path = folder_.path() + '/' + name;
    entries = decode(*bytes, path);
    if (skip(entries, volume_size - 1).size() != 1 || !skip(entries, volume_size).empty())
      bootstrap::give_up("the job's log is damaged, in {}", path);
    return skip(std::move(entries), from % volume_size);
  }

  void bind(std::uint64_t volume, const std::vector<Entry>& entries) override {
    std::string bytes;
    for (const Entry& entry : entries) bytes += encode(entry);
    folder_.write_once(file_of_volume(volume), bytes);
  }

  void sweep(std::uint64_t index) override {
    ::unlink((folder_.path() + '/' + file_of_entry(index)).c_str());
  }

  void offer(std::uint64_t index, const Entry& entry) override {
    using bootstrap::Flush;
    const std::string name = file_of_entry(index);
    const std::string bytes = encode(entry);
    const std::optional<std::string> present = folder_.read(name);
    if (!present) {
      folder_.write_once(name, bytes, bytes.size() > most_unflushed_bytes ? Flush::yes : Flush::no);
    } else if (is_blank(*present)) {
      replace_blank(name, bytes);
    }
  }

 private:
  [[nodiscard]] std::vector<Entry> read_files(std::uint64_t from) const {
    return read_some(from, [this](std::uint64_t index) -> std::optional<Entry> {
      const auto bytes = folder_.read(file_of_entry(index));
      if (!bytes || is_blank(*bytes)) return std::nullopt;
      const std::string path = folder_.path() + '/' + file_of_entry(index);
      std::vector<Entry> entries = decode(*bytes, path);
      if (entries.size() != 1 || entries[0].indices() != 1)
        bootstrap::give_up("the job's log is damaged, in {}", path);
      return std::move(entries.front());
    });
  }

  /// Removing it would let a slower writer remove the new entry too. So the writers first agree on
  /// one under another name, and each then writes those same bytes.
  void replace_blank(const std::string& name, const std::string& bytes) const {
    const std::string choice = "new-" + name;
    folder_.write_once(choice, bytes);
    if (const auto chosen = folder_.read(choice)) folder_.write(name, *chosen);
  }

  bootstrap::PrivateFolder folder_;
};

class MemoryStorage final : public Storage {
 public:
  std::vector<Entry> read(std::uint64_t from) override {
    const std::scoped_lock lock(mutex_);
    return read_some(from, [this](std::uint64_t index) -> std::optional<Entry> {
      if (index >= length_) return std::nullopt;
      const auto& [first, entry] = *std::prev(entries_.upper_bound(index));
      return skip({entry}, index - first).front();
    });
  }

  void offer(std::uint64_t index, const Entry& entry) override {
    const std::scoped_lock lock(mutex_);
    if (index != length_) return;
    if (!entry.members.empty()) {
      if (entry.kind == Entry::Kind::found) foundings_[entry.members[0].run] = index;
      if (entry.kind == Entry::Kind::summary) drop_the_job_of(entry);
    }
    entries_.emplace(index, entry);
    length_ += entry.indices();
    if (length_ % volume_size == 0 && length_ >= 3 * volume_size) pack(length_ - 2 * volume_size);
  }

  [[nodiscard]] bool takes_summaries() const override { return true; }

 private:
  /// Its summary takes the place of its founding, so that the jobs keep their order. Stand-ins of
  /// no job take that of the rest.
  void drop_the_job_of(const Entry& summary) {
    const auto is_of_it = [&](const wire::Member& each) {
      return each.run == summary.members[0].run;
    };
    const auto founding = foundings_.extract(summary.members[0].run);
    if (!founding) return;
    entries_[founding.mapped()] = Entry(summary);  // A plain copy would keep the roster's memory.
    for (auto each = entries_.upper_bound(founding.mapped()); each != entries_.end(); ++each) {
      Entry& entry = each->second;
      if (entry.kind == Entry::Kind::found || entry.kind == Entry::Kind::abort) continue;
      if (std::erase_if(entry.members, is_of_it) > 0 && entry.members.empty())
        entry = {Entry::Kind::dropped, {wire::Member{}}, entry.indices()};
      Entry& before = std::prev(each)->second;
      if (is_blank(before) && is_blank(entry) && each->first % volume_size != 0) {
        before.number += entry.number;
        each = std::prev(entries_.erase(each));
      }
    }
  }

  static bool is_blank(const Entry& entry) {
    return entry.is_a_stand_in() && entry.members[0].run == wire::Run{};
  }

  void pack(std::uint64_t first) {
    std::vector<Entry> volume;
    const auto end = entries_.lower_bound(first + volume_size);
    for (auto each = entries_.lower_bound(first); each != end; each = entries_.erase(each))
      volume.push_back(std::move(each->second));
    for (Entry& entry : pack_commits(std::move(volume))) {
      const std::uint64_t index = std::exchange(first, first + entry.indices());
      entries_.emplace(index, std::move(entry));
    }
  }

  std::mutex mutex_;
  std::map<std::uint64_t, Entry> entries_;        ///< By index.
  std::map<wire::Run, std::uint64_t> foundings_;  ///< Their indices, until they are summed up.
  std::uint64_t length_ = 0;
};

class RemoteStorage final : public Storage {
 public:
  RemoteStorage(const Options& options, const wire::Secret& secret,
                std::function<Relays()> find_relays)
      : line_(options, secret), find_relays_(std::move(find_relays)) {}

  std::vector<Entry> read(std::uint64_t from) override {
    const reply::Entries answer = ask(request::Read{from});
    has_given_all_ = answer.are_all;
    return decode(answer.entries, "the keeper's answer");
  }

  [[nodiscard]] bool has_given_all() const override { return has_given_all_; }

  void offer(std::uint64_t index, const Entry& entry) override {
    // A refusal makes the keeper call the ranks that it does not hear.
    for (int tries = 0; tries < 4; ++tries) {
      if (tries > 1) std::this_thread::sleep_for(25ms);
      if (!ask(request::Offer{line_.keeper(), index, encode(entry)}).is_refused) return;
    }
    backing({});  // The answer shows whether the ranks follow another keeper.
    throw EntryRefused();
  }

  void tell_of_ends(const request::Ends& ends) override { ask(ends); }
  reply::Roll roll(const request::Roll& question) override { return ask(question); }
  Backing backing(const wire::Run& run) override { return ask(request::Inquire{run}); }

  std::vector<wire::Standing> census(const wire::Run& run, Clock::duration lately) override {
    return ask(request::Census{run, static_cast<std::uint32_t>(lately / 1ms)}).standings;
  }

  [[nodiscard]] wire::Endpoint keeper() const override { return line_.answered_at(); }

 private:
  template <typename Question>
  typename Question::Answer ask(const Question& question) {
    return line_.ask(question, find_relays_());
  }

  KeeperLine line_;
  std::function<Relays()> find_relays_;
  bool has_given_all_ = false;
};

/// A job folder, for writers other than its keeper. The folder may be an old copy, and only a
/// keeper can find that out from the ranks.
class GuardedFolder final : public Storage {
 public:
  GuardedFolder(const std::string& path, std::function<std::unique_ptr<Storage>()> reach_keeper,
                bool uses_views)
      : folder_(path),
        files_(path),
        reach_keeper_(std::move(reach_keeper)),
        uses_views_(uses_views) {}

  std::vector<Entry> read(std::uint64_t from) override {
    if (!least_length_) least_length_ = length_by_names();
    std::vector<Entry> entries = files_.read(from);
    if (entries.empty() && from < *least_length_) entries = read_lost(from);
    for (const Entry& entry : entries) {
      if (entry.kind == Entry::Kind::view && !entry.members.empty())
        runs_with_views_.insert(entry.members[0].run);
    }
    return entries;
  }

  void offer(std::uint64_t index, const Entry& entry) override {
    const std::optional<std::string> keeper = folder_.read(keeper_file);
    if (keeper && keeper->ends_with(or_no_keeper)) {
      // An abort has no time to ask, and its caller's notes tell the launcher anyway.
      if (index == 0 || entry.kind == Entry::Kind::abort || !is_known_to_the_launcher(index))
        return files_.offer(index, entry);
      least_length_ = index + 1;
      return;
    }
    if (!keeper && !needs_keeper(entry)) return files_.offer(index, entry);
    // The caller exits in a moment, whether or not a keeper has answered by then.
    if (entry.kind == Entry::Kind::abort && !keeper_) request_abort(folder_, entry);
    try {
      if (!keeper_) keeper_ = reach_keeper_();
      keeper_->offer(index, entry);
    } catch (const EntryRefused&) {
      throw;
    } catch (const KeeperUnreachable&) {
      // This may be a copy from before the first view, of a job that has had many since.
      std::uint64_t first = 0;
      const bool is_harmless =
          entry.kind == Entry::Kind::abort ||
          (entry.kind == Entry::Kind::found && requested_aborts(folder_, first).empty());
      if (needs_keeper(entry) || !is_harmless) throw;
      files_.offer(index, entry);
    }
  }

  [[nodiscard]] bool names_a_keeper() const override { return folder_.has(keeper_file); }

  void tell_of_ends(const request::Ends& ends) override { reach_keeper_()->tell_of_ends(ends); }

  Backing backing(const wire::Run& run) override {
    return keeper_ ? keeper_->backing(run) : Backing{};
  }

  std::vector<wire::Standing> census(const wire::Run& run, Clock::duration lately) override {
    return reach_keeper_()->census(run, lately);
  }

  reply::Roll roll(const request::Roll& question) override {
    if (!keeper_ && names_a_keeper()) keeper_ = reach_keeper_();
    return keeper_ ? keeper_->roll(question) : reply::Roll{};
  }

 private:
  [[nodiscard]] std::uint64_t length_by_names() const {
    std::set<std::uint64_t, std::greater<>> indices;
    for (const std::string& name : folder_.names()) {
      const auto number_after = [&name](std::string_view prefix) {
        return name.starts_with(prefix)
                   ? bootstrap::parse_number<std::uint64_t>(name.substr(prefix.size()))
                   : std::nullopt;
      };
      if (const auto index = number_after(entry_prefix)) indices.insert(*index);
      if (const auto volume = number_after(volume_prefix))
        indices.insert((*volume + 1) * volume_size - 1);
    }
    // A blank entry at the end may be one that nobody has read, and that will never come back.
    for (const std::uint64_t index : indices) {
      const std::optional<std::string> bytes = folder_.read(file_of_entry(index));
      if (!bytes || !is_blank(*bytes)) return index + 1;
    }
    return 0;
  }

  /// A gap is not the log's end. An entry that was written there would fork the log.
  std::vector<Entry> read_lost(std::uint64_t from) {
    std::string problem = "its keeper has yet to get that from the ranks";
    try {
      if (auto entries = reach_keeper_()->read(from); !entries.empty()) return entries;
    } catch (const KeeperUnreachable& error) {
      problem = error.what();
    }
    throw KeeperUnreachable(fmt::format("the job folder {} has lost its file {}, and {}",
                                        folder_.path(), file_of_entry(from), problem));
  }

  /// The folder may have lost its newest entries a moment ago.
  bool is_known_to_the_launcher(std::uint64_t index) try {
    return !reach_keeper_()->read(index).empty();
  } catch (const KeeperUnreachable&) {
    return false;  // The ranks of a job without views need not reach it.
  }

  /// Ranks that use views have copies of the log, with which the entry could clash.
  [[nodiscard]] bool needs_keeper(const Entry& entry) const {
    return uses_views_ || std::ranges::any_of(entry.members, [this](const wire::Member& member) {
             return runs_with_views_.contains(member.run);
           });
  }

  bootstrap::PrivateFolder folder_;
  FolderStorage files_;
  std::function<std::unique_ptr<Storage>()> reach_keeper_;
  std::unique_ptr<Storage> keeper_;
  bool uses_views_;
  std::optional<std::uint64_t> least_length_;
  std::set<wire::Run> runs_with_views_;
};

}  // namespace

std::string file_of_entry(std::uint64_t index) { return fmt::format("{}{}", entry_prefix, index); }

std::string file_of_volume(std::uint64_t volume) {
  return fmt::format("{}{}", volume_prefix, volume);
}

std::string name_the_unheard(Storage& storage, const wire::Run& run) try {
  std::set<Rank> ranks;
  for (const wire::Member& process : storage.backing(run).unheard) ranks.insert(process.rank);
  if (ranks.empty()) return {};
  return ". The keeper does not hear " +
         bootstrap::name_ranks(std::vector(ranks.begin(), ranks.end()));
} catch (const Exception&) {
  return {};
}

std::shared_ptr<Storage> storage_in_folder(const std::string& path) {
  return std::make_shared<FolderStorage>(path);
}

std::shared_ptr<Storage> storage_for_keeper(const Options& options) {
  if (!uses_folder(options)) return std::make_shared<MemoryStorage>();
  return std::make_shared<KeptFolder>(options.job_dir, storage_in_folder(options.job_dir));
}

bool uses_folder(const Options& options) {
  return !options.exchange && options.hosts_file.empty() && !options.job_dir.empty();
}

bool has_log(const Options& options) {
  return uses_folder(options) || (!options.exchange && !options.keeper.empty());
}

std::shared_ptr<Storage> storage_of(const Options& options,
                                    const std::optional<wire::Secret>& secret,
                                    std::function<Relays()> find_relays, bool uses_views) {
  if (!has_log(options))
    bootstrap::refuse("the job has no log: give its folder, or set LANDFALL_KEEPER");
  auto reach_keeper = [options, secret, find_relays = std::move(find_relays)] {
    return std::make_unique<RemoteStorage>(options, secret ? *secret : secret_of(options),
                                           find_relays);
  };
  if (!uses_folder(options)) return reach_keeper();
  return std::make_shared<GuardedFolder>(options.job_dir, std::move(reach_keeper), uses_views);
}

}  // namespace landfall::membership
