#include "membership/storage.hpp"

#include <algorithm>
#include <mutex>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/failure.hpp"
#include "membership/keeper_line.hpp"

namespace landfall::membership {
namespace {

/// A founding of the largest job takes 2.5 MiB, and one answer carries 32 MiB at most.
constexpr std::size_t most_members_in_a_read = 1 << 18;

/// Reads entries through `at` until it has none, or one answer would be full.
template <typename At>
std::vector<Entry> read_some(std::uint64_t from, At at) {
  std::vector<Entry> entries;
  for (std::size_t members = 0; members < most_members_in_a_read;) {
    std::optional<Entry> entry = at(from + entries.size());
    if (!entry) break;
    members += 1 + entry->members.size() + entry->text.size() / sizeof(wire::Member);
    entries.push_back(std::move(*entry));
  }
  return entries;
}

class FolderStorage final : public Storage {
 public:
  explicit FolderStorage(const std::string& path) : folder_(path) { folder_.claim(); }

  std::vector<Entry> read(std::uint64_t from) override {
    return read_some(from, [this](std::uint64_t index) -> std::optional<Entry> {
      const auto bytes = folder_.read(name_of(index));
      if (!bytes) return std::nullopt;
      const std::string path = folder_.path() + '/' + name_of(index);
      std::vector<Entry> entries = decode(*bytes, path);
      if (entries.size() != 1) bootstrap::give_up("the job's log is damaged, in {}", path);
      return std::move(entries.front());
    });
  }

  void offer(std::uint64_t index, const Entry& entry) override {
    folder_.write_once(name_of(index), encode(entry));
  }

 private:
  static std::string name_of(std::uint64_t index) { return fmt::format("log-{}", index); }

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
    line_.ask(Request::offer, index, encode(entry), find_relays_());
  }

 private:
  KeeperLine line_;
  std::function<Relays()> find_relays_;
};

}  // namespace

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
                                    std::function<Relays()> find_relays) {
  if (uses_folder(options)) return storage_in_folder(options.job_dir);
  if (!has_log(options))
    bootstrap::refuse("the job has no log: give its folder, or set LANDFALL_KEEPER");
  return std::make_shared<RemoteStorage>(options, secret ? *secret : secret_of(options),
                                         std::move(find_relays));
}

}  // namespace landfall::membership
