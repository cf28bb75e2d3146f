#pragma once

#include <exception>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "bootstrap/secret.hpp"
#include "membership/announcer.hpp"
#include "membership/desk.hpp"
#include "membership/kept_folder.hpp"
#include "membership/switchboard.hpp"
#include "os/descriptor.hpp"

namespace landfall::membership {

struct KeeperSettings {
  std::uint16_t port = 0;  ///< 0: any.
  /// For how long a view waits for the next process of a rank that has been retired.
  Clock::duration replacement_time{};
  /// For a job whose ranks' parent enters nothing in the log.
  bool looks_for_crashes = false;
  /// Its storage has the job's one log from the start, and lets no other keeper write. So it needs
  /// no rank's word for that.
  bool is_launchers = false;
  /// No view begins with fewer ranks while a retired one may yet be replaced.
  Rank min_ranks = 0;
  /// A final commit waits until this says yes. Empty: it need not wait.
  MayFinish may_finish{};
  /// Keepers that go on with one such storage have the same, so ranks see only a new address.
  std::uint64_t identity = bootstrap::random_value<std::uint64_t>() | 1;
  bool is_successor = false;  ///< One of those has come before it.
  /// In place of that which the options lead to, so that it needs no file.
  std::optional<wire::Secret> secret{};
};

/// Looks after the log of one launch. It serves the log to the ranks, decides their views, and
/// tells them of each process that an entry ends. It starts no process.
///
/// A launcher runs one on a thread, and `landfall keeper` runs one by itself.
class Keeper {
 public:
  /// `launch` gives the job folder, or else the secret file and the id. It listens at once,
  /// at the address of `launch.interface` or else at all. `storage` is from `storage_for_keeper`.
  Keeper(Options launch, std::shared_ptr<Storage> storage, const KeeperSettings& settings = {});

  /// The value of LANDFALL_KEEPER that leads here.
  [[nodiscard]] const std::string& address() const { return address_; }

  /// Serves for a few hundredths of a second. Throws if the log or the secret cannot be read, and
  /// may be called again afterwards.
  void take_turn();
  /// Whether the job has gone on with another keeper, and without entries that this one has made.
  /// A new keeper in its place can learn the log from the ranks, unless a folder has those too.
  [[nodiscard]] bool is_obsolete() const { return is_obsolete_; }
  /// See `LastCopies`.
  [[nodiscard]] bool misses_a_part() const { return desk_.misses_a_part(Clock::now()); }
  [[nodiscard]] bool awaits_copies() const { return desk_.awaits_copies(Clock::now()); }
  [[nodiscard]] std::uint16_t port() const;
  [[nodiscard]] const std::optional<Entry>& abort() const { return desk_.log().abort(); }

 private:
  /// It waits for the secret, which in a job folder is made by the first rank.
  struct Service {
    Service(const wire::Secret& secret, const Desk& desk)
        : rpc(secret), announcer(desk.log(), rpc, std::bind_front(&Desk::may_announce, &desk)) {}
    bootstrap::RpcLoop rpc;
    Announcer announcer;
  };

  [[nodiscard]] std::string published_address() const;
  void publish_address();
  [[nodiscard]] bool has_a_secret() const;
  void begin_service();
  [[nodiscard]] wire::Letter welcome(const wire::Greeting& call) const;
  Reply answer(Request request);
  void note_end(const wire::Member& process, bool has_closed);
  void look_into_doubts();
  [[nodiscard]] KeptFolder::Standing standing() const;
  void mend_folder();
  void look_for_aborts();
  void serve(Clock::time_point turn_began);
  /// A founder's fence says nothing, and gets an answer all the same.
  void call(const wire::Member& process, bootstrap::CallHandler handler);

  Options launch_;
  std::optional<wire::Secret> secret_;
  bool is_launchers_;
  bool retires_the_crashed_;
  std::shared_ptr<KeptFolder> folder_;  ///< Null if the job has none.
  Clock::time_point next_mending_{};
  std::uint64_t aborts_read_ = 0;
  Clock::time_point had_room_at_ = Clock::now();
  bool is_unrivalled_ = false;  ///< The folder names another keeper, which is not there.
  Desk desk_;
  Switchboard lines_{
      {std::bind_front(&Keeper::answer, this), std::bind_front(&Keeper::note_end, this)}};
  std::uint64_t sent_news_ = 0;
  Clock::duration last_turn_{};
  std::exception_ptr failure_;                             ///< Of a request in this turn.
  std::map<std::uint64_t, Clock::time_point> next_calls_;  ///< To doubted processes, by life.
  bool is_obsolete_ = false;
  bool was_called_ = false;
  os::Descriptor listener_;
  std::string address_;
  std::unique_ptr<Service> service_;
};

}  // namespace landfall::membership
