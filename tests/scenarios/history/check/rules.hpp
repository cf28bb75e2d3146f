#pragma once

#include <initializer_list>
#include <map>
#include <string_view>

#include "history/check/run.hpp"

namespace landfall::scenario::history {

/// Counts one use of a rule, and returns `holds`. The first few breaches are printed.
bool rule(const char* name, bool holds, std::initializer_list<Request> evidence = {},
          std::string_view remark = "");

/// The send whose message each successful receive holds.
using Pairs = std::map<const Record*, Request>;

void check_hangs(const Run& run);
/// How many requests of a run that is still going on should complete by themselves.
int count_unfinished(const Run& run);
Pairs check_delivery(const Run& run);
void check_matching(const Run& run, const Pairs& pairs);
void check_incarnation(const Run& run, const Incarnation& process);
void check_requests(const Run& run, const Incarnation& process, i64 replaced_at);
void check_collectives(const Run& run);

}  // namespace landfall::scenario::history
