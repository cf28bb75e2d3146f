#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "landfall/types.hpp"

namespace landfall {

enum class LogLevel : std::uint8_t { debug, info, warning, error };

/// Runs on the ready queue's workers, never on a progress thread.
using LogSink = std::function<void(LogLevel, std::string_view)>;

/// An all-gather: takes this rank's bytes and returns every rank's, in rank order.
using Exchange = std::function<std::vector<std::string>(const std::string& mine)>;

struct LANDFALL_API Options {
  /// Reads the LANDFALL_* variables, then Slurm's or mpirun's. Throws on a value that is not valid.
  static Options from_environment();

  /// The calling thread's cores, less the reserved ones. Start one worker for each.
  [[nodiscard]] std::vector<unsigned> worker_cores() const;

  Rank rank = 0;
  Rank size = 1;

  // How ranks find each other: `exchange`, a job folder, or a hosts file with a secret file.
  Exchange exchange{};
  std::string job_dir{};
  std::string hosts_file{};
  std::string host_list{};  ///< The text of a hosts file, in place of one.
  std::string secret_file{};
  std::string job_id{};          ///< Any text that is new for each run. Hosts need one.
  std::string interface {};      ///< A name, address or subnet. Empty: one that reaches the peers.
  std::uint16_t first_port = 0;  ///< With `last_port`, the range to listen in. 0: no constraint.
  std::uint16_t last_port = 0;
  std::chrono::milliseconds join_timeout{120'000};

  /// A silent peer is lost after about 1.3 times this, and errors follow a failure by at most 5/3.
  /// A pause or cut under 5/6 of it fails nothing. A round trip must take under 1/3 of it.
  std::chrono::milliseconds peer_timeout{6'000};
  /// An operation left unmatched for this long is explained in the log.
  std::chrono::milliseconds warn_after{60'000};

  /// For the early messages, announcements and open offers of all peers together.
  std::uint64_t early_budget_bytes = 64 << 20;
  /// All that `send_copy` may hold.
  std::uint64_t copy_budget_bytes = 64 << 20;
  /// Messages up to this size (256 KiB at most) may be sent at once. Larger ones are pulled, and so
  /// are those over 32 KiB that come in a stream or go to a crowded receiver. A lone message of
  /// up to 16 times this size may be pushed instead.
  std::uint32_t eager_bytes = 256 << 10;
  /// For data, heartbeats and relaying together. 0: about three quarters of the descriptor limit.
  /// `join` refuses too few to notice failures in time, and says how many the job needs.
  std::uint32_t max_sockets = 0;

  /// One for records and the rest for tiles, 2 to 16. 0: by the number of cores.
  std::uint32_t progress_threads = 0;
  /// Cores to pin the progress threads to, in turn. Empty: no pinning.
  std::vector<unsigned> progress_cores{};
  /// How many of the rank's cores, the last ones, the progress threads get to themselves. It is off
  /// unless asked for, since the program must start fewer workers and the rank must not share its
  /// cores. Two help on a rank of 16 or more: see journal/reserved-cores.md.
  std::uint32_t reserved_cores = 0;

  LogLevel log_level = LogLevel::warning;
  LogSink log_sink{};  ///< Empty: standard error.

  /// TCP's, such as "dctcp". Empty: the host's own, but Reno in place of CUBIC or BBR.
  std::string congestion_control{};
  /// Marks the packets of urgent channels for the network's switches, 1 to 63. 0: no mark.
  std::uint32_t urgent_dscp = 0;

  /// With hosts: where the keeper of the job's log listens, as HOST:PORT. Several are tried.
  std::string keeper{};
  /// If the job of this name has started, replace this rank's process in it. Without this, `join`
  /// refuses a name that has been used.
  bool restarted = false;

  /// Any text. With the id or folder it makes the job's name, so each program and round of a script
  /// needs its own. `from_environment` gives none to a process that a launcher did not start
  /// itself, unless LANDFALL_STAGE is set, and `join` then refuses.
  std::optional<std::string> stage = std::string();

  /// Any text. All ranks of a job must give the same, so that two programs never swap messages by
  /// mistake. Empty: the executable's build id. A job of several programs or builds sets it.
  std::string program{};

  /// Serves Prometheus at "PORT" on loopback, or at "ADDRESS:PORT". A rank takes the first free
  /// port from that one up. Empty: off.
  std::string metrics{};
  /// Always keep the latest transfers, so that `landfall trace` can show the past.
  bool trace = false;
  /// Whether the launcher lets the job go on when a rank fails, so that checkpoints are worth their
  /// cost. It is for the program to read.
  bool recovers = false;
  /// This process has no rank yet, and `rank` is not used. `join` waits until the job's log shows a
  /// retired rank, and takes it. If the job ends first, the process exits with 0.
  bool spare = false;

  /// Any text, the same for the ranks behind one scarce link, such as a rack's or a zone's. A
  /// relayed block then crosses that link about once. Empty: as the hosts file says, if it does.
  std::string rack{};
};

}  // namespace landfall
