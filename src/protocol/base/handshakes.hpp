#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/base/awake_clock.hpp"
#include "protocol/base/config.hpp"
#include "protocol/base/connection.hpp"
#include "protocol/base/shared_state.hpp"
#include "protocol/base/stall_timer.hpp"
#include "wire/handshake.hpp"

namespace landfall::protocol {

/// A connection on which both ends have proved the job's secret, whatever the verdict.
struct Greeted {
  Connection connection;
  wire::Greeting mine;
  wire::Greeting theirs;
  std::string report;  ///< What came with `theirs`.
  Instant began;       ///< The other end was running at some time after this.

  [[nodiscard]] bool was_dialled() const { return mine.is_answer == 0; }
};

struct DialFailure {
  enum class Kind : std::uint8_t {
    // These are no evidence of anything.
    withdrawn,  ///< This process no longer wanted it, or needed its socket.
    busy,       ///< The other end said to call again.
    // These are faults.
    local,  ///< This process is out of descriptors, ports or memory. The application may never give
            ///< them back.
    refused,
    broken,
    overdue,  ///< One of its sockets has had no answer. The dial goes on.
  };

  Kind kind;
  std::string why;
  Fault fault;  ///< On the awake clock.

  /// For an errno value.
  static DialFailure of(int error, Fault fault);
  [[nodiscard]] bool is_fault() const { return kind >= Kind::local; }
  [[nodiscard]] bool has_ended() const { return kind != Kind::overdue; }
};

/// The connections of one loop that have yet to prove the job's secret. Until then each is a
/// stranger's: it gets a fixed amount of memory, a deadline, and no effect on anything.
///
/// A dial that is slow is not given up, since its answer may only be late. It gets a *rival*: a
/// second socket, which is dropped as soon as the first gets any further.
///
/// A rival that connects and gets no challenge may be waiting for a busy peer. So the peer is
/// asked, by relay, and the rival has failed once the peer says that no caller is waiting.
///
/// A busy host answers out of order. So a second connection of any kind waits, once it has its
/// challenge, for a few times as long as turns have been taking. Only then has it overtaken.
class Handshakes {
 public:
  struct Attempt;

  class Owner {
   public:
    /// Sees only greetings that are correctly signed.
    virtual wire::Letter answer(const wire::Greeting& greeting) = 0;
    /// Every dial that is answered, and every call that `answer` accepted.
    virtual void handle_greeted(Greeted greeted) = 0;
    virtual void handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) = 0;
    /// A dial is slow. If it is worth a second socket, call `dial` again with `first`.
    virtual void dial_rival(const wire::Greeting& mine, Token first, bool is_connected) = 0;
    /// A dial has connected or has a challenge. That step took the attempt's `age`.
    virtual void handle_dial_step(const wire::Greeting& /*mine*/, const Attempt& /*attempt*/,
                                  const Socket& /*socket*/) {}
    /// A rival has had no challenge. If the peer has sent all, call `handle_challenge_lost`.
    virtual void ask_about_call(const wire::Greeting& /*mine*/, Token /*rival*/) {}

   protected:
    ~Owner() = default;
  };

  /// What `evict` and `abandon` choose by.
  struct Attempt {
    std::optional<Rank> rank;  ///< Empty until a caller has been answered.
    wire::Purpose purpose;
    wire::Handshake::Stage stage;
    bool was_dialled;
    bool is_connected;
    Duration age;  ///< Since it last got further.
    Token token;
    bool is_waiting;  ///< It holds its greeting back, to see whether it has overtaken.
  };
  using Choice = absl::FunctionRef<bool(const Attempt&)>;

  /// A socket that has just been opened for a dial.
  struct Way {
    Opened opened;
    /// If it leads to a relay: the greeting that asks to be put through, which comes first.
    std::optional<wire::Greeting> passage{};
    /// An older connection has stalled, and will count as overtaken if this one gets through first.
    bool may_overtake = false;
  };

  /// Its sockets get the tokens after `last_token`.
  Handshakes(const Config& config, const AwakeClock& clock, const SharedState& shared,
             LoopIndex loop, Owner& owner, Token last_token = 0)
      : config_(config),
        clock_(clock),
        shared_(shared),
        loop_(loop),
        owner_(owner),
        last_token_(last_token) {}

  /// The owner hears of one ending for a dial and its rivals, and may hear of a failure at once.
  Token dial(Way way, wire::Letter letter, const wire::Nonce& nonce, Token first = 0);
  /// The peer has called back, so that dial has its connection.
  void supply(Rank peer, Token dial, std::unique_ptr<Socket> socket);
  /// Gives a dial its report. False if its greeting has gone.
  bool enclose(Token dial, std::string report);
  void accept(std::unique_ptr<Socket> socket, bool has_knocked, const wire::Nonce& nonce);
  /// Tells a caller to try again later.
  static void turn_away(Socket& socket);

  /// False if the token is not one of its own.
  bool handle_socket(Token token, bool readable);
  /// Gives slow dials rivals, and ends those that cannot connect or belong to strangers.
  void handle_tick();

  /// Whether the rank's kernel has acknowledged a knock that its process has not answered.
  [[nodiscard]] bool is_ignored_by(Rank rank) const;
  /// Whether every caller that has been accepted has been sent its challenge.
  [[nodiscard]] bool has_challenged_all() const;
  /// The same held at `rank`, after that rival had knocked.
  void handle_challenge_lost(Rank rank, Token rival);

  /// Whether to try a second connection now. The slower hosts are, the rarer that gets.
  bool may_add_load();
  [[nodiscard]] Duration slowness() const { return slowness_; }
  /// How long to wait, in place of `patience`, before adding load. On a busy host that grows as far
  /// as the timeout allows. The whole job would otherwise call its slowest rank, and keep it slow.
  [[nodiscard]] Duration stretch(Duration patience) const {
    return patience * (std::clamp(10 * slowness_, config_.pace(), config_.tick()) / config_.pace());
  }

  /// Frees the socket of a dial that should have connected by now. False if there is none.
  bool time_out_early();
  /// Gives up the oldest that is chosen, as withdrawn or busy. False if there is none.
  bool evict(Choice choice);
  /// Likewise all that are chosen.
  void abandon(Choice choice);
  /// Ends the dials to `rank`, since it now has a better route.
  void give_way(Rank rank);
  /// Ends one, and tells nobody.
  void cancel(Token token);
  [[nodiscard]] bool contains(Token token) const { return pending_.contains(token); }
  [[nodiscard]] std::size_t count(Choice choice) const;
  /// Ends all, and tells nobody.
  void clear() {
    pending_.clear();
    dials_ = 0;
  }

  [[nodiscard]] std::size_t size() const { return pending_.size(); }
  [[nodiscard]] std::size_t dials() const { return dials_; }

 private:
  struct Pending {
    Connection connection;
    wire::Handshake handshake;
    Instant began;  ///< Or last got further.
    bool was_dialled;
    Token first = 0;  ///< Of a rival.
    Token rival = 0;
    Time asked_at{};     ///< When its silence was last asked about or reported.
    Time rival_began{};  ///< The last that was replaced before it had connected.
    bool is_connected = false;
    bool may_overtake = false;
    bool is_waiting = false;  ///< With its challenge, to see whether it has overtaken.
    /// The handshake with a relay. The dial counts as connected only once that is over.
    std::unique_ptr<wire::Handshake> passage{};
  };

  [[nodiscard]] Attempt attempt_of(const Pending& pending) const;
  Pending& add(std::unique_ptr<Socket> socket, wire::Handshake handshake, bool was_dialled,
               Token first);
  [[nodiscard]] bool has_slow_caller() const;
  Pending* find(Token token);
  void note_step(Pending& pending);
  void restart_wait(Pending& pending);
  void note_delay(Duration delay);
  [[nodiscard]] bool must_wait(const Pending& pending) const;
  void drop_rival(Pending& pending);
  void advance(Pending& pending, bool readable);
  void advance_passage(Pending& pending, bool readable);
  void advance_handshake(Pending& pending, bool readable);
  static int read(const Connection& connection, wire::Handshake& handshake);
  void finish(Pending& pending);
  void check(Pending& pending);
  void replace_rival(Pending& pending);
  void fail_rival(Pending& pending, const Pending& rival);
  static void say_goodbye(Pending& pending);
  void fail(Pending& pending, DialFailure::Kind kind, std::string why);
  void fail(Pending& pending, const DialFailure& failure);
  Pending remove(Pending& pending);

  const Config& config_;
  const AwakeClock& clock_;
  const SharedState& shared_;
  const LoopIndex loop_;
  Owner& owner_;
  std::map<Token, Pending> pending_;  ///< Oldest first.
  std::size_t dials_ = 0;
  Token last_token_ = 0;
  Duration slowness_{};  ///< How long turns have been taking, here and at the ranks dialled.
  Time ticked_at_ = clock_.awake();
  Time added_load_at_{};
};

}  // namespace landfall::protocol
