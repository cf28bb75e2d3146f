#include <array>

#include <fmt/format.h>

#include "bench/scenarios/scenario.hpp"
#include "replay/messaging/landfall_messenger.hpp"

namespace landfall::bench {
namespace {

constexpr std::uint32_t warm_up_steps = 5;

/// The face of a grid across its rows: a short run in each row.
class Face {
 public:
  struct Run {
    std::uint64_t rank;
    std::uint64_t row;
    bool operator==(const Run&) const = default;
  };

  explicit Face(Session& session)
      : session_(session),
        peer_(1 - session.rank()),
        rows_(session.parameters().bytes / sizeof(Run)),
        packed_out_(rows_.size()),
        packed_in_(rows_.size()) {
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      packed_out_[row] = rows_[row].edge = {session.rank(), row};
      edges_.emplace_back(&rows_[row].edge, sizeof(Run));
      ghosts_.emplace_back(&rows_[row].ghost, sizeof(Run));
    }
  }

  void post(Callback on_received, Callback on_sent) {
    if (layout_ == "runs") {
      const Node& node = landfall_node();
      node.receive_scatter(peer_, tags::flow, ghosts_, std::move(on_received));
      node.send_gather(peer_, tags::flow, edges_, std::move(on_sent));
      return;
    }
    if (layout_ == "packed") {
      for (std::size_t row = 0; row < rows_.size(); ++row) packed_out_[row] = rows_[row].edge;
    }
    session_.messenger().receive(peer_, tags::flow, packed_in_, 0, std::move(on_received));
    session_.messenger().send(peer_, tags::flow, packed_out_, 0, std::move(on_sent));
  }

  void unpack() {
    if (layout_ != "packed") return;
    for (std::size_t row = 0; row < rows_.size(); ++row) rows_[row].ghost = packed_in_[row];
  }

  void verify() const {
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      const Run& run = layout_ == "whole" ? packed_in_[row] : rows_[row].ghost;
      if (run != Run{peer_, row}) give_up("a face arrived damaged");
    }
  }

 private:
  struct Row {
    Run ghost;
    Run edge;
    std::array<std::byte, 256> interior;
  };

  [[nodiscard]] const Node& landfall_node() const {
    const auto* const ours = dynamic_cast<replay::LandfallMessenger*>(&session_.messenger());
    if (ours == nullptr) give_up("only today's Landfall can be given a face as runs");
    return ours->node();
  }

  Session& session_;
  const std::string& layout_ = session_.parameters().face;
  Rank peer_;
  std::vector<Row> rows_;
  std::vector<Run> packed_out_;
  std::vector<Run> packed_in_;
  std::vector<ConstBuffer> edges_;
  std::vector<MutableBuffer> ghosts_;
};

Figures measure(Session& session) {
  const Parameters& p = session.parameters();
  if (p.senders != 1) throw std::invalid_argument("swap takes one sender");
  Face& face = session.keep<Face>(session);
  std::vector<double> steps_us;
  std::vector<double> receives_us;
  std::vector<double> sends_us;
  session.start_together();
  for (std::uint32_t step = 0; step < warm_up_steps + p.steps; ++step) {
    const auto since_us = [&session, began_ns = session.now_ns()] {
      return static_cast<double>(session.now_ns() - began_ns) / 1e3;
    };
    Countdown pending(2);
    const auto note_in = [&](std::vector<double>& times_us) {
      return [&](const Completion& done) {
        if (succeeded(done) && step >= warm_up_steps) times_us.push_back(since_us());
        pending.arrive();
      };
    };
    face.post(note_in(receives_us), note_in(sends_us));
    pending.wait();
    face.unpack();
    if (step >= warm_up_steps) steps_us.push_back(since_us());
  }
  face.verify();
  return {{"step_us", percentiles(std::move(steps_us))},
          {"receive_us", percentiles(std::move(receives_us))},
          {"send_us", percentiles(std::move(sends_us))}};
}

}  // namespace

Scenario swap_scenario() {
  std::vector<Case> cases{{"36k", "--bytes 36k"}};
  for (const auto& [size, steps] : {std::pair{"36k", "1000"}, {"256k", "300"}, {"2m", "50"}}) {
    for (const char* layout : {"packed", "runs"}) {
      cases.push_back({fmt::format("{}-{}", size, layout),
                       fmt::format("--bytes {} --steps {} --face {}", size, steps, layout)});
    }
  }
  return {
      .name = "swap",
      .description = "One step of two ranks that swap a face and wait for both operations",
      .metric = "step_us.p50",
      .options = "--cores 4 --steps 1000",
      .cases = std::move(cases),
      .run_rank = in_session(measure),
  };
}

}  // namespace landfall::bench
