#include "launch/base/shared_copy.hpp"

#include <filesystem>

#include "bootstrap/directory/private_folder.hpp"

namespace landfall::launch {
namespace {

using membership::Entry;
using membership::storage_in_folder;

/// A copy that cannot be used, as on a full disk, must not stop a job whose own folder works.
class SharedCopy final : public membership::Storage {
 public:
  SharedCopy(const std::string& job_dir, std::string copy)
      : files_(storage_in_folder(job_dir)), copy_(std::move(copy)) {}

  std::vector<Entry> read(std::uint64_t from) override {
    std::vector<Entry> entries = recall(from);
    if (!entries.empty()) return entries;
    entries = files_->read(from);
    for (const Entry& entry : entries) {
      if (entry.indices() == 1) remember(from, entry);
      from += entry.indices();
    }
    return entries;
  }

  void offer(std::uint64_t index, const Entry& entry) override {
    const std::vector<Entry> known = recall(index);
    files_->offer(index, known.empty() ? entry : known.front());
  }

  void bind(std::uint64_t volume, const std::vector<Entry>& entries) override {
    files_->bind(volume, entries);
  }

  void sweep(std::uint64_t index) override {
    files_->sweep(index);
    std::error_code ignored;
    std::filesystem::remove(copy_.path() + '/' + membership::file_of_entry(index), ignored);
  }

 private:
  /// That one entry, or none.
  [[nodiscard]] std::vector<Entry> recall(std::uint64_t index) const try {
    return membership::decode(copy_.read(membership::file_of_entry(index)).value_or(""),
                              copy_.path());
  } catch (const Exception&) {
    return {};
  }

  void remember(std::uint64_t index, const Entry& entry) const try {
    // This makes the folder again, if a cleaner has taken it.
    storage_in_folder(copy_.path())->offer(index, entry);
  } catch (const Exception&) {
    return;
  }

  std::shared_ptr<Storage> files_;
  bootstrap::PrivateFolder copy_;
};

}  // namespace

std::shared_ptr<membership::Storage> with_shared_copy(const std::string& job_dir,
                                                      const std::string& copy) {
  return std::make_shared<SharedCopy>(job_dir, copy);
}

}  // namespace landfall::launch
