#pragma once

#include <memory>
#include <type_traits>
#include <utility>

#include "landfall/call_scope.hpp"

namespace landfall::detail {

/// Calls `handler` so that this thread's `CallScope` can keep both it and its argument.
template <typename Handler, typename Argument>
void call_handler(const std::shared_ptr<Handler>& handler, Argument&& argument) {
  if (!CallScope::is_on_this_thread()) return (*handler)(std::forward<Argument>(argument));
  using Call = std::pair<std::shared_ptr<Handler>, std::decay_t<Argument>>;
  const auto call = std::make_shared<Call>(handler, std::forward<Argument>(argument));
  CallScope::call(call, [&] { (*handler)(std::move(call->second)); });
}

}  // namespace landfall::detail
