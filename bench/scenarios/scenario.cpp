#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {

std::function<Figures(const System&, const Parameters&)> in_session(Figures (*measure)(Session&)) {
  return [measure](const System& system, const Parameters& parameters) {
    Session session(system, parameters);
    try {
      Figures figures = session.is_idle() ? Figures{} : measure(session);
      session.finish();
      return session.rank() == 0 ? figures : Figures{};
    } catch (const std::exception& error) {
      give_up(error.what());  // A graceful close would look like the end of the run.
    }
  };
}

std::vector<Scenario> scenarios() {
  return {graph_scenario(),  fat_scenario(),   fine_scenario(),    tiles_scenario(),
          notice_scenario(), rate_scenario(),  bulk_scenario(),    early_scenario(),
          idle_scenario(),   start_scenario(), failure_scenario(), pingpong_scenario(),
          swap_scenario()};
}

}  // namespace landfall::bench
