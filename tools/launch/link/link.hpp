#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "landfall/types.hpp"
#include "os/descriptor.hpp"

// What an agent and its supervisor say to each other. docs/internals/agents.md has the reasons.
namespace landfall::launch {

struct Message {
  enum class Kind : std::uint32_t {
    // These belong to one carrier, and are not repeated on the next.
    pulse,     ///< A supervisor's `number` is its `Calendar` if half of a lasting job follows it.
    ready,     ///< An agent that ssh has started waits for `setup`, and no terminal would echo it.
    setup,     ///< The text is an `AgentSetup`.
    hello,     ///< The text is a `Hello`. The link goes on over this carrier.
    lifeline,  ///< Of the agent in the place `rank` whose life is `number`. Nothing follows it.
    welcome,   ///< `number` names the launch, and the text is an `Office`.
    office,    ///< The same text, for an agent that has yet to follow that term.
    question,  ///< The text is a `Question` to an agent, or its `Answer`.
    request,   ///< The text is a `PoolRequest`, or its `PoolAnswer`.
    busy,      ///< Another agent is still heard in that place. `number` 1: there is no job yet.
    file,      ///< Of a detached job's folder. The first line of the text is its name.
    refusal,   ///< The text says why. The agent ends, with its ranks. `number` names the sender's
               ///< launch, if that is not the agent's.
    piece,     ///< Of a long message, at the offset `number`. `stream` marks the last.
    goodbye,   ///< On the streams that ssh gave an agent, once it has had `over`.

    // To an agent.
    start,        ///< `process` counts from 1, `stream` the resumes. `number` is its window.
                  ///< The text is a `StartOrder`.
    kill,         ///< That process.
    signal,       ///< `number` goes to all of the agent's ranks.
    berths,       ///< The text has new lines for `bootstrap::Berths`, by rank.
    keeper,       ///< The text is its address.
    room,         ///< So many bytes of that stream have been printed. 0: its end has.
    flush,        ///< The agent sends what its ranks have written so far, and then repeats this.
    start_agent,  ///< In the place `rank`, as the attempt `process`.
    release,      ///< The job needs nothing more of this host, so the agent acts as on SIGTERM.
    dropped,      ///< The answer to `resigning`, once a settled record does without its vote.
    over,         ///< The job has ended with the status `number`.
    record,       ///< The text is a `Record` of the ledger, and `number` the sender's `Calendar`.
    copy,         ///< Of the `OutputFile` of `process` and `stream`, at the offset `number`.
                  ///< `rank` says whether to store or fetch it, or names another errand.

    // From an agent.
    output,   ///< Of that process and stream. An empty text ends it.
    stopped,  ///< `number` is that of `Ranks::stop_of` plus one, or 0 if the process runs again.
              ///< `stream` is that of `Ranks::crash_of`.
    passed_over,  ///< The text is that process's `Notes::earlier`.
    ended,        ///< The text is its `Ending`.
    unreached,    ///< The command for `start_agent` has ended. After a goodbye, the text is its
                  ///< `Exit`.
    said,         ///< That command has printed this line on that stream, after the job's end.
    notice,    ///< The agent has had SIGTERM, and waits for the job to make way. It names its boot.
    leaving,   ///< The agent has been told to end, and starts no more. After SIGTERM it names its
               ///< boot.
    recorded,  ///< The text is its ledger's `Position`.
    copied,    ///< The answer: see `FolderCopy::Errand`.
    resigning,  ///< It asks to be dropped from the voters.
    resigned,   ///< It is no voter, and goes.
    work,       ///< The text is that process's `wire::Work` since the last.

    // Both ways.
    drainable,  ///< A process of the job has said that it heeds notices.
    debt,  ///< A save is to pass `number` unsent bytes of that stream. The supervisor repeats this.
    gate,  ///< That process has set `Mark::asked` to `number`. The supervisor repeats this for a
           ///< yes.
  };

  Kind kind = Kind::pulse;
  Rank rank = 0;
  std::uint32_t process = 0;
  std::uint32_t stream = 0;
  std::uint64_t number = 0;
  std::string text{};
  // `Link` sets these.
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
};

struct StartOrder {
  std::string berth{};        ///< A line for `bootstrap::Berths`.
  bool is_successor = false;  ///< Then the process waits for its turn.

  static auto fields(auto& m) { return std::tie(m.berth, m.is_successor); }
};

/// Wakes a loop when one of its descriptors has changed. The loop must then use that until it would
/// block, or come back to it unasked.
class Poller {
 public:
  Poller();

  void add(int file, std::uint64_t key = 0) const;
  /// It is readable while `take` has something to give.
  [[nodiscard]] int signal() const { return epoll_.get(); }
  [[nodiscard]] std::vector<std::uint64_t> take() const;

 private:
  os::Descriptor epoll_;
};

/// A TCP connection, or the standard streams of ssh. A message is a line of text, so it passes a
/// terminal, and whatever else a login prints can be told from it. Nothing here waits.
class Carrier {
 public:
  using TextHandler = std::function<void(std::string_view line)>;

  /// Without an `output`, it writes to `input`. If that is no socket, SIGPIPE must be kept away.
  explicit Carrier(os::Descriptor input, os::Descriptor output = {});

  static std::string line_of(const Message& message, std::uint64_t author = 0);

  void watch(const Poller& poller, std::uint64_t key = 0) const;
  /// For a TCP connection that is to stay idle, and to end in order with this process.
  void use_as_a_lifeline() const;
  void send(const Message& message);
  /// Writes what waits, and reads what has come. Returns how many bytes that was.
  std::size_t work(const std::function<void(const Message&)>& on_message,
                   const TextHandler& on_text = {});
  [[nodiscard]] bool has_unsent() const { return !unsent_.empty(); }
  void close();
  [[nodiscard]] bool is_closed() const { return !input_; }
  /// Whether the other end has closed it, and nothing on the way has reset it. A process that
  /// ends with unread bytes resets it too, so only an idle connection is sure to show this.
  [[nodiscard]] bool has_ended_in_order() const { return has_read_the_end_ && !has_failed_; }

 private:
  void write();
  std::optional<Message> decode(std::string_view line);

  os::Descriptor input_;
  os::Descriptor output_;
  std::uint64_t author_;  ///< Marks what this end has sent.
  std::string received_;
  std::string pieces_;
  std::string unsent_;
  std::size_t written_ = 0;  ///< Of `unsent_`.
  bool has_read_the_end_ = false;
  bool has_failed_ = false;  ///< A write has used up the error.
};

/// Delivers each message once and in order, over one carrier after another.
class Link {
 public:
  /// From now on it uses this one, and repeats what has not been confirmed.
  void attach(std::shared_ptr<Carrier> carrier);
  void send(Message message);
  void send_pulse(std::uint64_t number = 0);
  /// Whether the message is the next, and so is to be acted on. A gap closes the carrier.
  bool accept(const Message& message);

  [[nodiscard]] const std::shared_ptr<Carrier>& carrier() const { return carrier_; }
  [[nodiscard]] bool is_open() const { return carrier_ && !carrier_->is_closed(); }
  [[nodiscard]] bool is_all_confirmed() const { return unconfirmed_.empty(); }
  [[nodiscard]] bool owes_a_confirmation() const { return confirmed_ < received_; }

 private:
  void transmit(Message& message);

  std::shared_ptr<Carrier> carrier_;
  std::deque<Message> unconfirmed_;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
  std::uint64_t confirmed_ = 0;
};

}  // namespace landfall::launch
