#pragma once

// A shutdown, or the stop of a service, sends SIGTERM to every process of a host. For the agent
// that is a notice, which a rank must outlive if the host is to be drained.
namespace landfall::bootstrap {

/// An agent that may drain its host sets it to a path. That file exists while it has a notice.
inline constexpr const char* notice_variable = "LANDFALL_NOTICE_FILE";

/// Tells the launcher that this process can be drained. If SIGTERM would kill it, it leaves that
/// signal to its agent from now on, whenever the agent has had it too.
void heed_notices();

}  // namespace landfall::bootstrap
