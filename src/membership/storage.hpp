#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "landfall/error.hpp"
#include "landfall/options.hpp"
#include "membership/entry.hpp"
#include "membership/messages.hpp"
#include "membership/relays.hpp"
#include "wire/greeting.hpp"

namespace landfall::membership {

/// Where the entries of a log are. It gives each index to one entry, for good.
class Storage {
 public:
  virtual ~Storage() = default;

  /// Some or all of the entries from that index on. Empty only if there are none.
  virtual std::vector<Entry> read(std::uint64_t from) = 0;
  /// Whether the last `read` is known to have given them all. The log may grow faster than a far
  /// reader can ask, so that no answer is ever empty.
  [[nodiscard]] virtual bool has_given_all() const { return false; }
  /// Stores `entry`, unless the index is taken. Only `read` shows whether it was.
  virtual void offer(std::uint64_t index, const Entry& entry) = 0;
  /// From now on, these stand for all that volume's entries, which `pack_commits` has made them of.
  virtual void bind(std::uint64_t /*volume*/, const std::vector<Entry>&) {}
  /// Frees what that index took, once its volume is bound.
  virtual void sweep(std::uint64_t /*index*/) {}
  /// Whether a `summary` frees the earlier entries of its job.
  [[nodiscard]] virtual bool takes_summaries() const { return false; }
  /// If not, a writer must ask the ranks whether this is an old copy.
  [[nodiscard]] virtual bool names_a_keeper() const { return true; }
  /// Tells the keeper, if there is one.
  virtual void tell_of_ends(const request::Ends&) {}
  /// It is complete unless the entries went to a keeper that may have been replaced.
  virtual Backing backing(const wire::Run&) { return {}; }
  /// See `request::Census`.
  virtual std::vector<wire::Standing> census(const wire::Run&, Clock::duration /*lately*/) {
    return {};
  }
  /// Empty if the job has no keeper.
  virtual reply::Roll roll(const request::Roll&) { return {}; }
  /// Where a keeper last answered a direct call. All zeros if none has.
  [[nodiscard]] virtual wire::Endpoint keeper() const { return {}; }
};

inline constexpr const char* advice_on_missing_ranks =
    "The missing ranks may be working on with another keeper. Check their hosts, and once you know "
    "that their processes have ended, say so with `landfall retire --dead`";

/// Such as ". The keeper does not hear ranks 0, 3", to follow that advice. Empty if that is not
/// known.
std::string name_the_unheard(Storage& storage, const wire::Run& run);

/// The keeper has not answered. Unlike a storage's other failures, this one may pass.
class KeeperUnreachable : public Exception {
 public:
  explicit KeeperUnreachable(const std::string& message)
      : Exception(ErrorCode::join_failed, message) {}
};

/// The keeper does not take an entry, since it cannot tell that its log is the job's.
class EntryRefused : public KeeperUnreachable {
 public:
  EntryRefused()
      : KeeperUnreachable(std::string("the job's keeper hears too few of the ranks to be sure of "
                                      "its log, as after a restart of the keeper. ") +
                          advice_on_missing_ranks) {}
};

/// Another keeper has answered than before, so what has been read of the log may no longer hold.
class KeeperRestarted : public Exception {
 public:
  explicit KeeperRestarted(const wire::Endpoint& at)
      : Exception(ErrorCode::join_failed,
                  "the job's keeper was restarted while this process was using its log"),
        at(at) {}

  wire::Endpoint at;  ///< Where the new one listens, if that is known.
};

/// Their names in a job folder.
std::string file_of_entry(std::uint64_t index);
std::string file_of_volume(std::uint64_t volume);
/// A file for each entry, or for each old volume, in a job folder. Threads may share it.
std::shared_ptr<Storage> storage_in_folder(const std::string& path);
/// The job folder if there is one, and otherwise this process's memory. Threads may share it.
std::shared_ptr<Storage> storage_for_keeper(const Options& options);

/// Whether the ranks meet in a job folder, which then holds their log too.
bool uses_folder(const Options& options);
/// Whether they have a folder or a keeper.
bool has_log(const Options& options);
/// That of the job which `options` name. Throws if the job has no log.
/// Without a `secret`, it reads the secret file. `find_relays` is asked before each call to a
/// keeper. If a job folder names a keeper that runs by itself, entries are offered to that. While
/// it is down no holder is changed, and with `uses_views`, or once the job has a view, nothing is.
std::shared_ptr<Storage> storage_of(
    const Options& options, const std::optional<wire::Secret>& secret = {},
    std::function<Relays()> find_relays = [] { return Relays{}; }, bool uses_views = false);

}  // namespace landfall::membership
