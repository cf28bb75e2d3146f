#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "launch/process.hpp"
#include "launch/trunk.hpp"

namespace landfall::launch {

/// Runs the lines for a host's shell over one connection, to an agent there.
///
/// The command that reaches a host's agent is itself run by an agent: the host's parent in a tree,
/// or the root, which runs here. So agents need not know of the tree. A host that its parent cannot
/// reach is tried from here, and one with no agent gets a connection for each line.
class Agents {
 public:
  struct Plan {
    std::string program;  ///< The `landfall` command here.
    Command remote_start;
    std::string agent_line;          ///< Starts an agent on a host.
    std::vector<std::string> hosts;  ///< As `remote_start` takes them.
    std::size_t fan_out = 0;         ///< 0: every host is a child of the root.
  };

  explicit Agents(Plan plan);
  ~Agents();

  /// The command is `remote_start`, a host and a line. The result stands for that process, and must
  /// not outlive this object. Its end raises SIGCHLD.
  std::unique_ptr<Process> start(const ProcessSpec& spec);
  /// Ends the connection to that host, if nothing has come on it for so long.
  void disconnect(const std::string& host, std::chrono::seconds silence);

 private:
  class Handle;

  /// One command.
  struct Errand {
    Command from_afar{};
    std::array<os::Descriptor, 3> streams{};  ///< Until it starts.
    bool reaches_an_agent = false;
    std::uint32_t number = 0;  ///< 0 until it starts.
    std::optional<int> told_code{};
    std::optional<Exit> exit{};  ///< Once all its output has been passed on, or it is killed.
  };

  /// To one agent.
  struct Connection {
    Trunk trunk;
    std::shared_ptr<Errand> carrier{};  ///< Null for the root.
    std::string host{};
    bool is_direct = true;
    std::list<std::shared_ptr<Errand>> errands{};
  };

  struct Host {
    std::string parent{};  ///< Empty: the root.
    Connection* connection = nullptr;
    bool lacks_agent = false;
    std::filesystem::path errors{};  ///< Of one of its ranks. What ssh has to say goes there.
  };

  /// To the agent that runs what is meant for that host, which may be the root. It starts if need
  /// be.
  Connection& connection_for(const std::string& name);
  void serve(const std::stop_token& stop);
  /// False once it is over.
  bool look_after(Connection& connection, const Readiness& readiness);
  bool look_after(Connection& connection, Errand& errand);
  /// For one that has ended before its agent spoke.
  void find_another_way(Connection& connection);

  Plan plan_;
  std::mutex mutex_;
  std::optional<Process> root_;
  std::list<Connection> connections_;  ///< The root's is the first, and stays.
  std::map<std::string, Host> hosts_;
  std::uint32_t errands_started_ = 0;
  os::Descriptor bell_;
  std::jthread thread_;
};

}  // namespace landfall::launch
