#pragma once

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "launch/base/calendar.hpp"
#include "launch/base/printing.hpp"
#include "launch/link/remote_start.hpp"

namespace landfall::launch {

/// The supervisor's end of the links to a job's agents. It starts them, or waits for those that
/// others start, and finds the ones that are lost. It knows nothing of ranks.
///
/// A thread serves the links, since the supervisor may have to wait for its log. That calls the
/// handlers with `mutex()` locked, and everybody else locks it too.
class Agents {
 public:
  /// It is called as the handlers are.
  class Observer {
   public:
    virtual ~Observer() = default;
    /// For the first hello of a link.
    virtual void on_arrival(Place place, const Hello& hello) = 0;
    virtual void on_message(Place place, const Message& message) = 0;
    virtual void on_tick(Clock::duration since_last) = 0;
  };

  /// What is known of a place's agent. See docs/internals/agents.md.
  enum class Standing : std::uint8_t {
    heard,
    unknown,  ///< It is silent or awaited, which is no reason to end or to spend anything.
    gone,     ///< By proof or after one long silence. Or it has never been summoned.
  };

  /// For how long a start that fails is repeated.
  enum class Tries : std::uint8_t {
    once,      ///< The caller tries again by itself.
    founding,  ///< As `hiccup`, but the first may go through the tree.
    hiccup,    ///< Until no agent has come for a few seconds, since other hosts may do instead.
    reboot,    ///< For as long as a `join` waits.
  };

  /// What the next supervisor of a lasting job knows of a place.
  struct KeptSeat {
    std::uint64_t life = 0;
    std::uint32_t attempt = 0;
    std::uint32_t port = 0;
    std::uint32_t silent_seconds = 0;  ///< Rounded down, so that it seldom takes a record.
    std::uint32_t is_going = 0;
  };

  struct Handlers {
    /// The place has a new link, on which nothing has been sent.
    std::function<void(Place)> on_link;
    std::function<void(Place, const Message&)> on_message;
    /// `exit` is that of ssh, or `no_connection`. What was sent to the agent is dropped.
    std::function<void(Place, const Exit&, const std::string& cause)> on_loss;
    /// For a line that the command which starts an agent has printed.
    std::function<void(Place, std::size_t stream, std::string_view line)> on_text;
    /// Whether ranks wait there, so that a new agent should look for one that is unknown.
    std::function<bool(Place)> is_needed;
    /// For each message of a caller that is no agent.
    std::function<void(Carrier&, const Message&)> on_request;
  };

  struct Plan {
    /// The agents in the places that have a login are started from here. Any port will do for 0.
    AgentSetup setup;
    Place places = 0;
    /// Each agent starts so many others, and this process as many. 0: it starts all.
    unsigned fan_out = 0;
    int registry = -1;          ///< As in `ProcessSpec`.
    bool shares_agents = true;  ///< Otherwise each berth has a place of its own.
    std::uint64_t term = 0;     ///< 0 unless the job is lasting.
  };

  /// It listens at once, and serves from `begin` on.
  Agents(Plan plan, Handlers handlers);
  /// `variables` are added to those of the setup. A `step` starts all agents, once.
  void begin(const Environment& variables, const std::optional<ProcessSpec>& step = {});
  /// No handler is called after this, which must not have the mutex.
  void stop() { thread_ = {}; }

  [[nodiscard]] std::mutex& mutex() { return mutex_; }
  [[nodiscard]] const AgentSetup& setup() const { return plan_.setup; }
  [[nodiscard]] bool shares_agents() const { return plan_.shares_agents; }
  [[nodiscard]] Place places() const { return static_cast<Place>(seats_.size()); }

  /// For a host that comes later. Its agent is started from here if it has a `login`.
  Place add_place(const std::string& name, const std::optional<std::string>& login);
  /// Throws, with the number, if the descriptor limit has no room for them. It takes the mutex.
  void require_descriptors_for(std::size_t more_agents);
  /// Starts an agent there or begins to wait for one. If it has one that is unknown, a new one
  /// looks for that. Throws if a start fails at once.
  void summon(Place place, Tries tries);
  /// Its agent has had SIGTERM, so no other is started there in that boot, until the host should
  /// long have been switched off. One that the user starts is welcome.
  void doom(Place place, const std::string& boot) {
    dooms_[place] = {boot, Calendar::now() + time_to_be_switched_off};
  }
  void reprieve(Place place) { dooms_.erase(place); }
  void reprieve_all() { dooms_.clear(); }
  /// It is dropped if the place has no agent, and awaits none.
  void send(Place place, const Message& message);
  void send_to_all(const Message& message);
  void give_up(Place place, const Exit& exit, const std::string& cause);

  [[nodiscard]] Standing standing_of(Place place) const;
  [[nodiscard]] bool is_heard(Place place) const { return standing_of(place) == Standing::heard; }
  [[nodiscard]] bool is_present(Place place) const { return seats_[place].hello.has_value(); }
  [[nodiscard]] std::uint64_t life_of(Place place) const {
    return seats_[place].hello.value_or(Hello{}).life;
  }
  [[nodiscard]] bool is_awaited(Place place) const {
    return seats_[place].has_link && !is_present(place);
  }
  [[nodiscard]] bool starts_agent_in(Place place) const { return place < setup().logins.size(); }
  /// Whether the place has an agent, or may get another.
  [[nodiscard]] bool is_usable(Place place) const {
    return seats_[place].has_link || (!step_ && !seats_[place].has_stayed_away);
  }
  [[nodiscard]] Clock::duration silence_of(Place place) const { return seats_[place].silence; }
  /// Counts the bytes that have come from its agents.
  [[nodiscard]] std::uint64_t heard_from(Place place) const { return seats_[place].heard_bytes; }

  // For a lasting job. An order about a process is held there until the ledger has its cause.

  /// It must last until `stop`.
  void observe(Observer& observer) { observers_.push_back(&observer); }
  [[nodiscard]] std::uint64_t term() const { return plan_.term; }
  [[nodiscard]] Office office() const;
  void recall_places(const Notebook& kept);
  void recall(const Notebook& kept);
  void remember(Notebook& notebook);
  /// Those that were held at the last `remember`, for agents that had come by then.
  void release_orders();
  [[nodiscard]] const std::optional<Hello>& hello_of(Place place) const {
    return seats_[place].hello;
  }
  /// Whether its agent has called this supervisor, and is not only recalled.
  [[nodiscard]] bool has_arrived(Place place) const {
    return seats_[place].link.carrier() != nullptr;
  }
  void set_followed(bool is_followed);
  /// With or without the mutex.
  void await_the_silent(bool awaits) { awaits_the_silent_ = awaits; }
  /// For a moment at most. It must not have the mutex.
  void await_confirmations();

  /// Tells the agents that the job has ended with this status, and waits until they have gone.
  /// Returns the status, which the failure of a command that started one may change. It is 0 only
  /// if a wrapper has succeeded for each place `with_results`. It must not have the mutex.
  int conclude(int status, const std::set<Place>& with_results, Printer& errors);

 private:
  /// An agent that lives finds its carrier dead within a lull, and then calls.
  static constexpr auto time_to_call_again = longest_lull + std::chrono::milliseconds(1500);

  struct Seat {
    bool has_link = false;
    Link link{};
    std::shared_ptr<Carrier> lifeline{};
    std::optional<Hello> hello{};  ///< The last, of the agent that is there.
    bool is_going = false;         ///< It has been released, or told to end.
    Clock::duration silence{};
    Clock::duration shared_silence{};  ///< The part of that in which most agents were silent.
    Clock::duration closed_for{};      ///< Since it last had a carrier.
    std::uint64_t heard_bytes = 0;
    std::deque<Message> held{};
    std::size_t releasable = 0;

    std::uint32_t attempt = 0;
    std::optional<Place> parent{};        ///< Whose agent runs the command that starts this one.
    std::optional<Exit> commands_exit{};  ///< By that agent's word, after a goodbye.
    std::unique_ptr<RemoteStart> start{};
    std::unique_ptr<RemoteStart> trial{};  ///< Of the next agent, while this one is unknown.
    Tries tries = Tries::once;
    bool is_summoned = false;  ///< Since the last trial.
    bool is_pausing = false;   ///< After a start that has failed.
    std::optional<Clock::time_point> next_try{};
    std::set<std::string, std::less<>> complaints{};  ///< Of its starts, so as not to repeat them.
    bool has_served = false;                          ///< Whether any agent has been there.
    bool has_stayed_away = false;                     ///< For as long as a `join` waits.
  };

  struct Doom {
    std::string boot{};
    Calendar::time_point until{};

    static auto fields(auto& m) { return std::tie(m.boot, m.until); }
  };

  struct AddedPlace {
    std::string name{};
    std::optional<std::string> login{};

    static auto fields(auto& m) { return std::tie(m.name, m.login); }
  };

  struct Caller {
    std::shared_ptr<Carrier> carrier;
    Clock::time_point since = Clock::now();
    std::optional<Place> place{};
  };

  void serve(const std::stop_token& stop);
  void make_room(Place place, const AddedPlace& added);
  void open_link(Place place);
  void read_caller(Caller& caller);
  /// Returns the place, if the agent has it from now on.
  std::optional<Place> take_hello(const std::shared_ptr<Carrier>& carrier, const Message& message);
  [[nodiscard]] std::optional<Message> objection_to(const Hello& hello) const;
  void take(Place place, const std::shared_ptr<Carrier>& carrier, const Message& message);
  void note_heard(Place place, const std::shared_ptr<Carrier>& carrier, std::size_t bytes);
  void take_lifeline(Caller& caller, const Message& message);
  void send_pulse(Seat& seat) const;
  void look_for_an_outage(Clock::duration since_last_look);
  [[nodiscard]] static bool has_proved_its_end(const Seat& seat);
  [[nodiscard]] bool has_been_silent_too_long(const Seat& seat) const;
  void look_at(Place place, Clock::duration since_last_look);

  // In agents_starts.cpp.
  std::unique_ptr<RemoteStart> next_start(Place place, bool is_on_trial);
  void start_from_here(Place place);
  void try_from_here(Place place);
  void read_start(Place place);
  void read_trial(Place place);
  [[nodiscard]] bool may_repeat(const Seat& seat, const Exit& exit) const;
  void look_at_start(Place place);
  void look_at_trial(Place place);

  // In agents_descriptors.cpp.
  /// For all places, before any agent comes. Throws if the limit is too low.
  void claim_descriptors();
  /// For the agents that there are, or that are awaited.
  void set_descriptors_aside() const;

  // In agents_ending.cpp.
  struct Conclusion;
  /// Whether the agent, or its ssh, is still on its way out.
  bool is_left(Place place);
  /// Whether the status has yet to wait for it.
  bool awaits_wrapper(Place place, Conclusion& end);
  void repeat_wrapper(Place place, Conclusion& end);

  Plan plan_;
  Handlers handlers_;
  std::uint64_t layout_ = plan_.setup.hash_of_layout();
  std::vector<Observer*> observers_;
  bool is_followed_ = false;
  std::atomic<bool> awaits_the_silent_ = false;
  std::size_t claimed_descriptors_ = 0;
  std::mutex mutex_;
  os::Descriptor listener_;
  Poller poller_;
  std::vector<Seat> seats_;
  std::map<Place, AddedPlace> added_;
  std::map<Place, Doom> dooms_;
  std::map<std::uint64_t, Caller> callers_;  ///< Their keys follow those of the places.
  std::uint64_t next_key_ = std::uint64_t{1} << 32;
  std::optional<Process> step_;
  std::optional<Clock::time_point> last_came_at_;
  bool is_any_lost_ = false;
  std::optional<Clock::duration> outage_;  ///< For how long most agents have been silent.
  Clock::time_point next_pulse_{};
  Clock::duration time_to_come_;
  std::optional<int> status_;
  std::jthread thread_;
};

}  // namespace landfall::launch
