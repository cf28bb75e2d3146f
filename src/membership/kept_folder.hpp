#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <string>

#include "bootstrap/directory/private_folder.hpp"
#include "membership/storage.hpp"

namespace landfall::membership {

/// A job folder as its keeper uses it. It remembers each entry that it has read, so that it can put
/// back those that the folder loses, as when a backup is restored under a running job.
/// Threads may share `read` and `offer`, so a launcher never takes such a loss for the log's end.
class KeptFolder final : public Storage {
 public:
  /// An entry's file stays for `grace` after its volume is bound, which must be longer than a
  /// shared file system may hide a new file.
  KeptFolder(const std::string& path, std::shared_ptr<Storage> files,
             Clock::duration grace = std::chrono::minutes(2))
      : folder_(path), files_(std::move(files)), grace_(grace) {}

  std::vector<Entry> read(std::uint64_t from) override;
  void offer(std::uint64_t index, const Entry& entry) override;

  /// Puts back some of what is missing, and binds old volumes. Returns false, and does nothing, if
  /// the folder may be in the middle of its removal, or has gone to another job since the first
  /// call. The files that name the job come back only while that runs, since the user may have
  /// cleared them for the next.
  bool mend(bool is_job_running);

  /// Of the log in memory.
  enum class Standing : std::uint8_t {
    only_copy,  ///< No rank has one that could overrule it.
    settled,    ///< After a gap in the folder, a new entry stays in memory until `mend`.
    in_doubt,   ///< And that puts back none, since another keeper may have used their indices.
  };
  void set_standing(Standing standing) { standing_ = standing; }
  bool has_the_last_entry();

 private:
  bool mend_the_name(bool is_job_running);
  [[nodiscard]] bool has(std::uint64_t index) const;
  bool finds_a_gap();
  /// Returns the index after what it has written.
  std::uint64_t put_back(std::uint64_t index, const Entry& entry);
  void bind(std::uint64_t volume);
  void shorten(Clock::time_point deadline);
  void mend_a_spares_mark();

  bootstrap::PrivateFolder folder_;
  std::shared_ptr<Storage> files_;
  Clock::duration grace_;
  std::shared_ptr<Storage> memory_ = storage_for_keeper({});
  std::atomic<std::uint64_t> length_ = 0;
  std::atomic<bool> hides_a_gap_ = false;
  std::atomic<Standing> standing_ = Standing::only_copy;
  std::map<std::string, std::string> naming_files_;
  std::uint64_t unbound_ = 1;  ///< The first such volume, after the one that is never bound.
  std::uint64_t unswept_ = volume_size;
  std::deque<Clock::time_point> bound_at_;  ///< Of the volumes between those two.
  bool was_nameless_ = false;
  std::uint64_t inspected_ = 0;
  /// The entries that have yet to be offered again.
  std::uint64_t next_ = 0;
  std::uint64_t end_ = 0;
  enum class Mark : std::uint8_t { unseen, seen, missed };
  /// For each rank that has been replaced in the first `scanned_` entries.
  std::map<Rank, Mark> spares_marks_;
  std::uint64_t scanned_ = 0;
  Rank next_mark_ = 0;
};

}  // namespace landfall::membership
