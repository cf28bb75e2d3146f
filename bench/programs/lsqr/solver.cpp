// LSQR (Paige and Saunders, 1982) finds the slowness x that minimises |Ax - b|, for travel times b.
// An iteration is two sparse products, each followed by a norm over all ranks.
// The next product begins while that norm is being summed, since it needs it only as a scale.
//
//   landfall run -n 8 --cores 4 --link 10gbit -- bench_lsqr

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cmath>
#include <coroutine>

#include "common/random.hpp"
#include "lsqr/product.hpp"

namespace lsqr {
namespace {

using Clock = std::chrono::steady_clock;

struct Plan {
  Survey survey;
  std::size_t entries_per_task = 100'000;
  unsigned iterations = 20;  ///< Many more amplify rounding, so that runs could not be compared.
  unsigned solves = 1;
};

/// A coroutine that nobody waits for.
struct Detached {
  struct promise_type {  // NOLINT(readability-identifier-naming): the language's name
    static Detached get_return_object() { return {}; }
    static std::suspend_never initial_suspend() { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    static void return_void() {}
    static void unhandled_exception() { std::terminate(); }
  };
};

/// Awaits a step that takes the task to run after it.
struct Step : std::suspend_always {
  explicit Step(std::function<void(Task)> step) : start(std::move(step)) {}
  /// The coroutine may go on, and destroy this, before the step returns.
  void await_suspend(std::coroutine_handle<> caller) { std::exchange(start, {})(caller); }

  std::function<void(Task)> start;
};

/// The vectors u and v are kept unnormalised, with their norms in `beta_` and `alpha_`. That saves
/// a pass over each.
class Solver {
 public:
  Solver(Runtime& runtime, const Plan& plan, RayPaths paths, const RowsByPeer& wanted_cells,
         const RowsByPeer& wanted_rays)
      : runtime_(runtime),
        plan_(plan),
        first_ray_(paths.by_ray.first_row),
        first_cell_(paths.by_cell.first_row),
        forward_(runtime, 0, std::move(paths.by_ray), wanted_cells, plan.entries_per_task),
        backward_(runtime, 1, std::move(paths.by_cell), wanted_rays, plan.entries_per_task) {}

  /// Solves for new data each time. A first, short solve makes the connections.
  Detached run() {
    backward_.expect();
    for (unsigned solve = 0; solve <= plan_.solves; ++solve) {
      make_up_noise(solve);
      for (std::size_t i = 0; i < v_.size(); ++i)
        v_[i] = plan_.survey.true_slowness(first_cell_ + i);
      forward_.expect();
      forward_.start();
      co_await finish(forward_, 1, 1, u_);
      std::ranges::copy(u_, times_.begin());
      co_await next_product(backward_, forward_, beta_);
      const double data_norm = beta_;
      co_await finish(backward_, 1 / beta_, 0, v_);
      co_await next_product(forward_, backward_, alpha_);
      begin_model();

      const auto start = Clock::now();
      for (unsigned left = solve == 0 ? 3 : plan_.iterations; left > 0; --left) {
        co_await finish(forward_, 1 / alpha_, -alpha_ / beta_, u_, true);
        co_await next_product(backward_, forward_, beta_);
        co_await finish(backward_, 1 / beta_, -beta_ / alpha_, v_);
        co_await next_product(forward_, backward_, alpha_);
        rotate();
      }
      if (solve > 0) spent_ += Clock::now() - start;
      co_await finish(forward_, 0, 0, u_, true);

      // The residual is measured by a product, since the recurrence would hide a bad model.
      std::ranges::copy(x_, v_.begin());
      forward_.expect();
      forward_.start();
      co_await finish(forward_, 1, -1, times_);
      co_await norm_of(forward_, beta_);
      if (solve > 0) residual_ += beta_ / data_norm / plan_.solves;
    }
    backward_.start();  // Its receives are posted already, and must complete.
    co_await finish(backward_, 0, 0, v_);
    forward_.end([this] { backward_.end([this] { runtime_.finish(); }); });
  }

  void print_figures() const {
    const std::chrono::duration<double, std::micro> each = spent_ / plan_.solves / plan_.iterations;
    fmt::print(R"({{"iteration_us": {:.1f}, "residual": {}}})"
               "\n",
               each.count(), residual_);
  }

 private:
  static constexpr std::size_t cells_per_update = 32'768;

  Step norm_of(const Product& product, double& norm) {
    return Step([this, &product, &norm](Task then) {
      sum_ = product.sum_of_squares();
      runtime_.sum(sum_, [this, &norm, then = std::move(then)] {
        norm = std::sqrt(sum_);
        then();
      });
    });
  }

  /// Starts on the output of `last`, and takes its norm meanwhile.
  Step next_product(Product& next, Product& last, double& norm) {
    next.start();
    last.expect();
    return norm_of(last, norm);
  }

  /// The model's update can run beside a product.
  Step finish(Product& product, double scale, double keep, std::span<double> output,
              bool updates_model = false) {
    return Step([=, this, &product](Task then) {
      const std::size_t cells = updates_model ? x_.size() : 0;
      unfinished_ = 1 + (cells + cells_per_update - 1) / cells_per_update;
      then_ = std::move(then);
      product.finish(scale, keep, output, [this] { finish_one(); });
      for (std::size_t first = 0; first < cells; first += cells_per_update) {
        runtime_.spawn([this, first] {
          update_model(first, std::min(first + cells_per_update, x_.size()));
          finish_one();
        });
      }
    });
  }

  void finish_one() {
    if (--unfinished_ == 0) std::exchange(then_, {})();
  }

  void make_up_noise(std::uint64_t solve) {
    for (std::size_t i = 0; i < u_.size(); ++i) {
      u_[i] =
          static_cast<double>(landfall::common::mix(solve << 32U | (first_ray_ + i)) % 201) / 1000 -
          0.1;
    }
  }

  void begin_model() {
    std::ranges::fill(x_, 0);
    phi_bar_ = beta_;
    rho_bar_ = alpha_;
    x_step_ = w_step_ = 0;
  }

  /// The plane rotation that turns the new norms into the model's next step.
  void rotate() {
    const double rho = std::hypot(rho_bar_, beta_);
    const double cosine = rho_bar_ / rho;
    const double sine = beta_ / rho;
    x_step_ = cosine * phi_bar_ / rho;
    w_step_ = sine * alpha_ / rho;
    rho_bar_ = -cosine * alpha_;
    phi_bar_ *= sine;
  }

  void update_model(std::size_t first, std::size_t end) {
    const double v_scale = 1 / alpha_;
    for (std::size_t i = first; i < end; ++i) {
      x_[i] += x_step_ * w_[i];
      w_[i] = v_scale * v_[i] - w_step_ * w_[i];
    }
  }

  Runtime& runtime_;
  const Plan& plan_;
  std::uint32_t first_ray_;
  std::uint32_t first_cell_;
  Product forward_;
  Product backward_;

  std::span<double> u_ = backward_.input();
  std::span<double> v_ = forward_.input();
  std::vector<double> times_ = std::vector<double>(u_.size());
  std::vector<double> w_ = std::vector<double>(v_.size());
  std::vector<double> x_ = std::vector<double>(v_.size());
  double alpha_ = 0, beta_ = 0, rho_bar_ = 0, phi_bar_ = 0, x_step_ = 0, w_step_ = 0;

  std::atomic<std::size_t> unfinished_ = 0;
  Task then_;
  double sum_ = 0;

  Clock::duration spent_{};
  double residual_ = 0;  ///< Relative to the data, and averaged over the solves.
};

void add_options(CLI::App& app, Plan& plan) {
  const auto add = [&](const char* name, auto& field, const char* help) {
    app.add_option(name, field, help)->check(CLI::PositiveNumber)->capture_default_str();
  };
  add("--length", plan.survey.length, "Cells along the strip");
  add("--width", plan.survey.width, "Cells across it");
  add("--depth", plan.survey.depth, "Cells downwards");
  add("--reach", plan.survey.reach, "The farthest that a ray goes along the strip");
  add("--rays", plan.survey.rays, "Rows of the matrix");
  add("--task-entries", plan.entries_per_task, "Entries of the matrix in one task");
  add("--iterations", plan.iterations, "In each solve");
  add("--solves", plan.solves, "Each has new noise in its data");
}

void check(const Survey& survey, unsigned ranks) {
  if (survey.reach > survey.length / 2)
    throw std::invalid_argument("--reach is over half of --length");
  if (1.0 * survey.length * survey.width * survey.depth > 0x1p31) {
    throw std::invalid_argument("there are more than 2^31 cells");
  }
  if (std::min(survey.rays, survey.cells()) < ranks) {
    throw std::invalid_argument("each rank needs a ray and a cell");
  }
}

void solve(const Plan& plan) {
  std::unique_ptr<Solver> solver;  // Its last task may outlast `run`, but not the runtime.
  Runtime runtime;
  const unsigned rank = runtime.rank();
  check(plan.survey, runtime.size());
  RayPaths paths = trace_rays(plan.survey, rank, runtime.size());
  // A peer needs those of this rank's cells that its rays cross, and the other way round.
  const RowsByPeer cells = rows_that_reach_peers(paths.by_cell, rank, runtime.size());
  const RowsByPeer rays = rows_that_reach_peers(paths.by_ray, rank, runtime.size());
  solver = std::make_unique<Solver>(runtime, plan, std::move(paths), cells, rays);
  runtime.run([&] { solver->run(); });
  if (rank == 0) solver->print_figures();
}

}  // namespace
}  // namespace lsqr

int main(int argc, char** argv) try {
  CLI::App app("An LSQR inversion. Rank 0 prints the figures as a line of JSON");
  lsqr::Plan plan;
  lsqr::add_options(app, plan);
  CLI11_PARSE(app, argc, argv);
  lsqr::solve(plan);
  return EXIT_SUCCESS;
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return EXIT_FAILURE;
}
