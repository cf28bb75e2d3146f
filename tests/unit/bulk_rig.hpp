#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "protocol/bulk/bulk.hpp"

namespace landfall::protocol::test {

/// Several ranks' Bulks, joined by in-memory streams in virtual time. Faults are set by the test.
class BulkRig {
 public:
  static constexpr Duration step_time = 10ms;
  static constexpr unsigned movers = 3;

  struct Message {
    std::vector<std::byte> sent{};
    std::vector<std::byte> received{};
    Operation send{};
    Operation receive{};
    Rank from = 0;
    Rank to = 0;
    bool is_released = false;  ///< By the receiver.

    [[nodiscard]] bool has_arrived() const { return is_released && received == sent; }
  };

  struct Verdict {
    Rank judge;
    Duration at;
    std::string why;
  };

  /// One direction of a connection.
  struct Pipe {
    std::deque<std::byte> unsent{};
    std::deque<std::byte> arrived{};
    std::uint64_t acknowledged_bytes = 0;
    Duration written_at{};  ///< The oldest of `unsent`.
    bool carries_chunks = false;
    bool is_reset = false;
  };

  class End;

  /// A rank, as far as its Bulk can tell.
  class Host final : public BulkHost, public BulkClient {
   public:
    Host(BulkRig& rig, const Config& config);

    void unlocked(absl::FunctionRef<void()> work) override { work(); }
    bool touch_pages(std::span<const iovec> /*memory*/, Access /*access*/) override { return true; }
    bool replace_mover(LoopIndex /*loop*/) override { return true; }
    void wake(LoopIndex /*loop*/) override {}
    void tell_engine(Function<void(BulkClient&)> notice) override {
      notices_.push_back(std::move(notice));
    }
    Time clock() override { return Time() + 1h + rig_.now; }

    void handle_released(Operation& operation) override;
    void handle_stall(Rank rank, const std::string& why) override;
    void dial_bulk(Rank rank) override;
    void redial_bulk(Rank rank, protocol::Duration silence) override;
    void note_bulk_moved(Rank /*rank*/) override {}
    void note_corruption(Rank /*rank*/) override {}

    void take_turn();

   private:
    BulkRig& rig_;
    const Rank rank_;
    std::deque<Function<void(BulkClient&)>> notices_;

   public:
    std::map<Token, End*> sockets;
    bool is_paused = false;
    /// Called within each read of a socket, with the lock released.
    std::function<void()> on_read;
    int write_error = 0;
    std::size_t peak_sockets = 0;
    Bulk bulk;
  };

  explicit BulkRig(Rank ranks, std::uint32_t max_sockets = 768);

  Host& host(Rank rank) { return hosts_[rank]; }
  /// Starts the receiver's half, and the sender's too unless it is to be `withheld`.
  Message& start(Rank from, Rank to, std::size_t bytes, bool withheld = false);
  void expose(Message& message);
  /// Gives the sender a connection, and returns its other end.
  std::unique_ptr<Connection> connect(Rank receiver, Rank sender);
  void reset_connections();
  /// Returns whether `is_done` came true before `limit` had passed.
  bool run_for(Duration limit, const std::function<bool()>& is_done = {});

  enum class Dials : std::uint8_t { succeed, are_deferred, fail, hang };

  Duration now{};
  std::uint64_t bytes_per_second = 100'000'000;  ///< Of each pipe.
  Dials dials = Dials::succeed;
  /// How long a chunk waits on an idle connection, as when TCP has to repeat its first packet.
  Duration chunk_delay{};
  bool drops_chunks = false;
  bool drops_grants = false;
  bool drops_resets = false;
  std::uint64_t bytes_between_flips = 0;
  std::vector<Verdict> verdicts;
  unsigned calls_on_a_busy_socket = 0;
  unsigned connections = 0;

 private:
  void carry(Pipe& pipe);

  std::deque<Message> messages_;
  std::map<const Operation*, Message*> receives_;
  std::deque<Pipe> pipes_;
  std::uint64_t chunk_bytes_carried_ = 0;
  Token last_token_ = 0;
  std::deque<Host> hosts_;
};

}  // namespace landfall::protocol::test
