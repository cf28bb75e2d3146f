#pragma once

#include <cstdint>
#include <string>

#include "landfall/options.hpp"
#include "wire/member.hpp"

// A job's next program has the hosts, secret and id of the one before, as a replacement does.
namespace landfall::bootstrap {

/// Random, except for some bits that stand for the name of this program.
std::uint64_t make_life();

/// Never all zeros. It is random, except for some bits that stand for the launch of this job.
wire::Run make_run(const Options& options);

/// Why this process is not a replacement for `holder`, its rank's process in a job that is running.
/// Empty if it is one.
std::string why_no_replacement(const Options& options, const wire::Member& holder);

}  // namespace landfall::bootstrap
