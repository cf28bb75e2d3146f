#pragma once

#include <concepts>
#include <cstddef>
#include <functional>
#include <utility>

#include "landfall/function.hpp"
#include "landfall/task_groups.hpp"

namespace landfall::detail {

/// A `std::function` whose argument, like that of a `Function`, outlives the tasks of the call.
template <typename Argument>
class Handler : public std::function<void(Argument)> {
 public:
  Handler() = default;
  Handler(std::nullptr_t) {}

  template <typename F>
  requires(!std::same_as<F, Handler> && std::invocable<F&, Argument>) Handler(F callable) {
    if constexpr (is_nullable<F>) {
      if (!callable) return;
    }
    std::function<void(Argument)>::operator=
        ([callable = std::move(callable)](Argument&& argument) mutable {
          TaskGroups::call(callable, std::forward<Argument>(argument));
        });
  }
};

template <typename Argument>
inline constexpr bool is_nullable<Handler<Argument>> = true;

}  // namespace landfall::detail
