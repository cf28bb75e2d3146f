#include "membership/storage.hpp"

#include <algorithm>
#include <mutex>
#include <set>
#include <thread>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/failure.hpp"
#include "membership/keeper_line.hpp"
#include "membership/transcript.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

/// In a job folder each is a file, and a keeper serves nobody else while it reads them.
constexpr std::size_t most_entries_in_a_read = 256;

/// Reads entries through `at` until it has none, or one answer would be full.
template <typename At>
std::vector<Entry> read_some(std::uint64_t from, At at) {
  std::vector<Entry> entries;
  for (std::size_t bytes = 0; bytes < piece_bytes && entries.size() < most_entries_in_a_read;) {
    std::optional<Entry> entry = at(from + entries.size());
    if (!entry) break;
    bytes += entry->members.size() * sizeof(wire::Member) + entry->text.size();
    entries.push_back(std::move(*entry));
  }
  return entries;
}

class FolderStorage final : public Storage {
 public:
  explicit FolderStorage(const std::string& path) : folder_(path) { folder_.claim(); }

  std::vector<Entry> read(std::uint64_t from) override {
    return read_some(from, [this](std::uint64_t index) -> std::optional<Entry> {
      const auto bytes = folder_.read(file_of_entry(index));
      if (!bytes) return std::nullopt;
      const std::string path = folder_.path() + '/' + file_of_entry(index);
      std::vector<Entry> entries = decode(*bytes, path);
      if (entries.size() != 1) bootstrap::give_up("the job's log is damaged, in {}", path);
      return std::move(entries.front());
    });
  }

  void offer(std::uint64_t index, const Entry& entry) override {
    folder_.write_once(file_of_entry(index), encode(entry));
  }

 private:
  bootstrap::PrivateFolder folder_;
};

class MemoryStorage final : public Storage {
 public:
  std::vector<Entry> read(std::uint64_t from) override {
    const std::scoped_lock lock(mutex_);
    return read_some(from, [this](std::uint64_t index) {
      return index < entries_.size() ? std::optional(entries_[index]) : std::nullopt;
    });
  }

  void offer(std::uint64_t index, const Entry& entry) override {
    const std::scoped_lock lock(mutex_);
    if (index == entries_.size()) entries_.push_back(entry);
  }

 private:
  std::mutex mutex_;
  std::vector<Entry> entries_;
};

class RemoteStorage final : public Storage {
 public:
  RemoteStorage(const Options& options, const wire::Secret& secret,
                std::function<Relays()> find_relays)
      : line_(options, secret), find_relays_(std::move(find_relays)) {}

  std::vector<Entry> read(std::uint64_t from) override {
    return decode(line_.ask(Request::read, from, {}, find_relays_()).report, "the keeper's answer");
  }

  void offer(std::uint64_t index, const Entry& entry) override {
    // The keeper answers before it has the entry. So a refusal shows only in the index's staying
    // free, and one look at that may come too early.
    repeats_ = std::exchange(last_index_, std::nullopt) == index ? repeats_ + 1 : 0;
    if (repeats_ > 3) {
      line_.pass_over();
      throw EntryRefused();
    }
    if (repeats_ > 1) std::this_thread::sleep_for(25ms);
    line_.ask(Request::offer, index, encode(entry), find_relays_());
    last_index_ = index;
  }

 private:
  KeeperLine line_;
  std::function<Relays()> find_relays_;
  std::optional<std::uint64_t> last_index_;
  unsigned repeats_ = 0;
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
    std::vector<Entry> entries = files_.read(from);
    for (const Entry& entry : entries) {
      if (entry.kind == Entry::Kind::view && !entry.members.empty())
        runs_with_views_.insert(entry.members[0].run);
    }
    return entries;
  }

  void offer(std::uint64_t index, const Entry& entry) override {
    const std::optional<std::string> keeper = folder_.read(keeper_file);
    if (keeper && keeper->ends_with(or_no_keeper)) return files_.offer(index, entry);
    if (!keeper && !needs_keeper(entry)) return files_.offer(index, entry);
    try {
      if (!keeper_) keeper_ = reach_keeper_();
      keeper_->offer(index, entry);
    } catch (const EntryRefused&) {
      throw;
    } catch (const KeeperUnreachable&) {
      if (needs_keeper(entry)) throw;
      files_.offer(index, entry);
    }
  }

 private:
  /// Only ranks that use views have copies of the log, with which the entry could clash.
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
  std::set<wire::Run> runs_with_views_;
};

}  // namespace

std::string file_of_entry(std::uint64_t index) { return fmt::format("log-{}", index); }

std::shared_ptr<Storage> storage_in_folder(const std::string& path) {
  return std::make_shared<FolderStorage>(path);
}

std::shared_ptr<Storage> storage_for_keeper(const Options& options) {
  if (uses_folder(options)) return storage_in_folder(options.job_dir);
  return std::make_shared<MemoryStorage>();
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
