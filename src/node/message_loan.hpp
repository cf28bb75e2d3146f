#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "landfall/call_scope.hpp"
#include "landfall/message.hpp"
#include "node/core.hpp"

namespace landfall::detail {

/// A handler and its message, while a `CallScope` keeps them for the tasks that the call has made.
///
/// Those tasks may need later messages. So unless the program has moved the message elsewhere, its
/// room goes back to the subscription when the handler returns.
class MessageLoan {
 public:
  static void call(const std::shared_ptr<MessageHandler>& handler, Message&& message) {
    if (!CallScope::is_on_this_thread()) return (*handler)(std::move(message));
    const std::shared_ptr<Core> core = message.core_;
    const auto lent = std::make_shared<Message>(std::move(message));
    const auto loan = std::make_shared<MessageLoan>(handler, lent);
    CallScope::call(loan, [&] { (*handler)(std::move(*lent)); });
    if (loan.use_count() == 1 || operation_of(*lent) == nullptr) return;
    core->command([lent](protocol::Engine& engine) {
      // A task may move the message at any moment, but only this thread could then recycle it.
      if (protocol::Operation* const held = operation_of(*lent)) engine.standing().refund(*held);
    });
  }

  MessageLoan(std::shared_ptr<MessageHandler> handler, std::shared_ptr<Message> message)
      : handler_(std::move(handler)), message_(std::move(message)) {}
  MessageLoan(const MessageLoan&) = delete;
  MessageLoan& operator=(const MessageLoan&) = delete;
  /// The message ends here, even if the engine has yet to look at it.
  ~MessageLoan() { const Message ended(std::move(*message_)); }

 private:
  static protocol::Operation* operation_of(Message& message) {
    return std::atomic_ref(message.operation_).load(std::memory_order_acquire);
  }

  std::shared_ptr<MessageHandler> handler_;
  std::shared_ptr<Message> message_;
};

}  // namespace landfall::detail
