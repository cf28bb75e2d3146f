#pragma once

#include <csignal>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "landfall/types.hpp"
#include "launch/base/output.hpp"
#include "launch/base/ranks.hpp"
#include "launch/output/local_gate.hpp"
#include "launch/process/guardian.hpp"
#include "launch/process/notes_board.hpp"
#include "launch/process/process.hpp"
#include "launch/process/process_tree.hpp"

namespace landfall::launch {

struct RankSpec {
  Command command{};
  Environment environment{};
  std::string pid_variable{};  ///< See `ProcessSpec`.
};

/// The ranks of a job as children of this process, and where their output goes.
class RankSet final : public Ranks {
 public:
  /// `guardian` must outlive this object.
  RankSet(Rank size, Output output, const Guardian& guardian);
  ~RankSet() override;

  [[nodiscard]] Rank size() const override { return static_cast<Rank>(slots_.size()); }

  void start(Rank rank, RankSpec spec);
  void restart(Rank rank) override;
  void resume(unsigned count) override;
  Process& set_aside(Rank rank);
  /// Throws for a rank that was never started.
  [[nodiscard]] Process& process(Rank rank) const;

  std::optional<Ending> ending_of(Rank rank) override;
  std::optional<std::chrono::milliseconds> stop_of(Rank rank) override;
  int crash_of(Rank rank) override;
  std::vector<bootstrap::Notes::Failure> earlier_failures_of(Rank rank) override;
  void kill(Rank rank) override;
  void pass_on(int signal_number, bool ends_the_job) override;
  membership::MayFinish finish_gate() override;
  [[nodiscard]] bool has_refused_to_finish() const override { return gate_->has_refused(); }
  [[nodiscard]] const std::shared_ptr<LocalGate>& gate() const { return gate_; }

  /// Empty under `Output::inherited`.
  [[nodiscard]] std::filesystem::path output_file(Rank rank) const { return file(rank, "out"); }
  [[nodiscard]] std::filesystem::path errors_file(Rank rank) const { return file(rank, "err"); }

 private:
  struct Slot {
    RankSpec spec;
    std::vector<LabelledPipe> pipes;
    std::unique_ptr<Process> process;
    StopWatch stop_watch;
    bootstrap::BoardSlot board;
    LocalGate::Request request;
    bool has_run = false;
  };

  [[nodiscard]] std::filesystem::path file(Rank rank, const char* stream) const;
  [[nodiscard]] std::filesystem::path notes_file(Rank rank) const;

  Output output_;
  const Guardian& guardian_;
  NotesBoard notes_;
  std::optional<OutputRelay> relay_;
  std::shared_ptr<LocalGate> gate_ = std::make_shared<LocalGate>(std::vector<LabelledPipe>{});
  std::vector<Slot> slots_;  // Destroyed first, so that the relay gets their last output.
  std::vector<std::unique_ptr<Process>> set_aside_;
};

}  // namespace landfall::launch
