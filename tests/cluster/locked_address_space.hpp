#pragma once

#include <functional>

#include "landfall/node.hpp"

namespace landfall::test {

/// The whole of a test with two ranks. On rank 0, `prepare` returns some posts, which are made
/// while a page fault locks the address space, and `check` hears whether they waited for it. Rank 1
/// takes every message on `tag`.
void run_under_a_locked_address_space(
    const std::function<std::function<void()>(const Node&)>& prepare,
    const std::function<void(bool has_waited)>& check);

}  // namespace landfall::test
