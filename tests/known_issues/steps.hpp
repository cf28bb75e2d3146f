// Steps that several of these tests share.
#pragma once

#include "tests/cluster/traffic.hpp"
#include "tests/known_issues/known_issue.hpp"

namespace landfall::test {

/// Whether the transfer ends within 10 s of the latest fault. It does not wait much longer, and
/// says "over 10 s" if it was late.
testing::AssertionResult ends_in_time(const Scenario& job, const Transfer& transfer);

}  // namespace landfall::test
