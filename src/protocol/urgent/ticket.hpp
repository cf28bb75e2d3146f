#pragma once

#include <memory>
#include <optional>

#include "protocol/base/urgent_place.hpp"
#include "protocol/messaging/flows.hpp"
#include "protocol/urgent/report.hpp"

namespace landfall::protocol {

class UrgentLane;

/// One send or receive on an urgent channel, from its post until its callback is queued. The lane's
/// lock guards it, except where a comment says otherwise.
struct UrgentTicket final : UrgentPlace {
  /// Of a receive. The last three are *claims*: a reader has given it a message.
  enum class Stage : std::uint8_t {
    posted,    ///< A reader or the engine may take it.
    engines,   ///< The engine has matched or failed it.
    filling,   ///< A reader is writing to its buffer.
    filled,    ///< The reader has let go, and left the result to the engine.
    reported,  ///< It has succeeded.
  };

  UrgentTicket(UrgentLane& its_lane, Operation& its_operation)
      : lane(its_lane), operation(its_operation) {}

  static UrgentTicket& of(const Operation& operation) {
    return static_cast<UrgentTicket&>(*operation.urgent);
  }
  void leave() override;
  [[nodiscard]] bool is_claimed() const { return stage >= Stage::filling; }

  UrgentLane& lane;
  Operation& operation;  ///< It may be gone once it has completed.
  const std::uint64_t id = operation.id;
  const bool is_send = operation.kind == Operation::Kind::send;
  const Key key{operation.tag, operation.channel, is_send ? operation.peer() : 0};
  bool is_run = false;  ///< The engine has run its post.

  // Of a send.
  bool has_copy = false;
  std::optional<wire::Frame> early_confirm;  ///< It came before the engine had run the post.

  // Of a receive.
  Stage stage = Stage::posted;
  Sources sources = operation.sources;  ///< Narrowed to one by a match.
  bool suits_readers = false;
  bool has_bad_buffer = false;
  bool is_adopted = false;  ///< The engine knows of its claim, and decides all that is left.
  Envelope message;
  std::shared_ptr<UrgentReport> report;
  ListHook in_line;
  ListHook in_news;

  // Of a claim. These are the engine's alone.
  std::optional<Stage> known_stage;
  std::uint32_t epoch = 0;
};

}  // namespace landfall::protocol
