// Correct uses of the OpenMP adapter on two ranks. The argument names one.

#include "landfall/adapters/openmp.hpp"

#include <dlfcn.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <functional>
#include <map>
#include <random>
#include <string_view>
#include <thread>
#include <vector>

#include "landfall/landfall.hpp"
#include "openmp_cancel.hpp"

namespace {

using landfall::Node;
using landfall::Tag;
using landfall::openmp::Admission;
using landfall::openmp::Throttle;
using landfall::openmp::Transfer;
using landfall::test::cancel_the_group;

struct Block {
  std::vector<long> values = std::vector<long>(512);
  Transfer transfer;

  [[nodiscard]] long last() const { return transfer.completion().ok() ? values.back() : 0; }
};

const std::vector<long> ones(512, 1);

void post_receives(const Node& node, std::vector<Block>& blocks) {
  for (Tag tag = 0; tag < blocks.size(); ++tag) {
    node.receive(1 - node.rank(), tag, blocks[tag].values, blocks[tag].transfer.callback());
  }
}

void post_sends(const Node& node, Tag count) {
  for (Tag tag = 0; tag < count; ++tag) node.send(1 - node.rank(), tag, ones, {});
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the task copies it
void make_receive_task(Block* block, Admission admitted) {
  omp_event_handle_t event{};
#pragma omp task detach(event) depend(out : *block)
  block->transfer.fulfil_when_done(event, admitted);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the task copies it
void make_send_task(const Node* node, Tag tag, Transfer* sending, Admission admitted) {
  omp_event_handle_t event{};
#pragma omp task detach(event)
  {
    node->send(1 - node->rank(), tag, ones, sending->callback());
    sending->fulfil_when_done(event, admitted);
  }
}

void under_a_throttle(const std::function<void(Throttle&)>& create_tasks) {
#pragma omp parallel
#pragma omp single
  {
    Throttle throttle;
    create_tasks(throttle);
  }
}

/// A halo exchange whose consumer is not deferred. A step that takes 5 s ends the process.
bool wait_on_a_dependence(const Node& node, Tag steps) {
  std::vector<Block> halos(steps);
  std::vector<Transfer> sends(steps);
  post_receives(node, halos);
  long sum = 0;
#pragma omp parallel
#pragma omp single
  {
    Throttle throttle;
    for (Tag step = 0; step < steps; ++step) {
      alarm(5);
      Block* const halo = &halos[step];
      const auto admitted = throttle.admit(3);
      make_send_task(&node, step, &sends[step], admitted);
      make_receive_task(halo, admitted);
#pragma omp task depend(in : *halo) shared(sum) if (false)
      sum += halo->last();
    }
  }
  alarm(0);
  return sum == static_cast<long>(steps);
}

/// Each send waits for a task that fills its block, and the halo is awaited by `taskwait depend`.
bool wait_behind_an_update(const Node& node) {
  std::vector<Block> halos(100);
  std::vector<Block> edges(halos.size());
  post_receives(node, halos);
  const Node* const self = &node;
  long sum = 0;
#pragma omp parallel
#pragma omp single
  {
    Throttle throttle;
    for (Tag step = 0; step < halos.size(); ++step) {
      Block* const edge = &edges[step];
      Block* const halo = &halos[step];
      omp_event_handle_t sent{};
      const auto admitted = throttle.admit(3);
#pragma omp task depend(out : *edge)
      edge->values = ones;
#pragma omp task detach(sent) depend(in : *edge)
      {
        self->send(1 - self->rank(), step, edge->values, edge->transfer.callback());
        edge->transfer.fulfil_when_done(sent, admitted);
      }
      make_receive_task(halo, admitted);
#pragma omp taskwait depend(in : *halo)
      sum += halo->last();
    }
  }
  return sum == std::ssize(halos);
}

/// The receive's task goes first, and a wait that has nothing to do with it follows.
bool prefer_the_receive(const Node& node) {
  std::vector<Block> halo(1);
  Block* const block = halo.data();
  post_receives(node, halo);
  Transfer sending;
#pragma omp parallel
#pragma omp single
  {
    Throttle throttle;
    const auto admitted = throttle.admit(2);
    make_send_task(&node, 0, &sending, admitted);
    omp_event_handle_t event{};
#pragma omp task detach(event) priority(5)
    block->transfer.fulfil_when_done(event, admitted);
#pragma omp taskwait depend(in : halo)
  }
  return block->last() == 1;
}

/// Each rank's send is the task of a task.
bool send_from_a_task(const Node& node) {
  std::vector<Block> halo(1);
  post_receives(node, halo);
  Transfer sending;
  under_a_throttle([self = &node, send = &sending, &halo](Throttle& throttle) {
    const auto admitted = throttle.admit(3);
#pragma omp task
    make_send_task(self, 0, send, admitted);
    make_receive_task(halo.data(), admitted);
  });
  return halo.front().last() == 1;
}

/// The only thread is held for longer than the adapter keeps quiet about it.
bool wait_for_a_slow_peer(const Node& node) {
  std::vector<Block> halo(1);
  Block* const block = halo.data();
  post_receives(node, halo);
  if (node.rank() == 0) std::this_thread::sleep_for(std::chrono::seconds(12));
  post_sends(node, 1);
#pragma omp parallel
#pragma omp single
  {
    Throttle throttle;
    const auto admitted = throttle.admit();
    omp_event_handle_t event{};
#pragma omp task detach(event) if (false)
    block->transfer.fulfil_when_done(event, admitted);
  }
  return block->last() == 1;
}

/// The runtime's limit falls before, between and after the tasks of the two transfers.
bool make_more_tasks_than_admitted(const Node& node) {
  constexpr int steps = 100;
  std::vector<Block> halos(steps);
  std::vector<Transfer> sends(steps);
  post_receives(node, halos);
  std::atomic<int> others = 0;
  const auto make_others = [&others](int count) {
    for (int i = 0; i < count; ++i) {
#pragma omp task shared(others)
      ++others;
    }
  };
#pragma omp parallel
#pragma omp single
  for (int step = 0; step < steps; ++step) {
    Throttle throttle;
    const auto admitted = throttle.admit(2);
    make_others(step);
    make_send_task(&node, step, &sends[step], admitted);
    make_others(steps - step);
    make_receive_task(&halos[step], admitted);
  }
  return others == steps * steps &&
         std::ranges::all_of(halos, [](const Block& halo) { return halo.last() == 1; });
}

bool throttle_inside_a_reduction(const Node& node) {
  std::vector<Block> blocks(20);
  post_receives(node, blocks);
  post_sends(node, blocks.size());
  long sum = 0;
#pragma omp parallel
#pragma omp single
#pragma omp taskgroup task_reduction(+ : sum)
  {
    Throttle throttle;
    for (Block& each : blocks) {
      Block* const block = &each;
      make_receive_task(block, throttle.admit(2));
#pragma omp task depend(in : *block) in_reduction(+ : sum)
      sum += block->last();
    }
  }
  return sum == std::ssize(blocks);
}

/// A halo exchange whose updates have more subtasks than one of libomp's queues holds.
bool use_many_subtasks(const Node& node) {
  constexpr long steps = 40;
  std::vector<Block> mine(16);
  std::vector<Block> theirs(mine.size());
  const Node* const self = &node;
#pragma omp parallel
#pragma omp single
  {
    Throttle throttle;
    for (Tag count = 0; count < steps * mine.size(); ++count) {
      const Tag tag = count % mine.size();
      Block* const out = &mine[tag];
      Block* const in = &theirs[tag];
      omp_event_handle_t sent{};
      omp_event_handle_t received{};
      const auto admitted = throttle.admit(3);
#pragma omp task detach(sent) depend(in : *out)
      {
        self->send(1 - self->rank(), tag, out->values, out->transfer.callback());
        out->transfer.fulfil_when_done(sent, admitted);
      }
#pragma omp task detach(received) depend(out : *in)
      {
        self->receive(1 - self->rank(), tag, in->values, in->transfer.callback());
        in->transfer.fulfil_when_done(received, admitted);
      }
#pragma omp task depend(in : *in) depend(inout : *out)
      {
        for (int part = 0; part < 1000; ++part) {
#pragma omp task
          if (part == 0) out->values.front() = in->values.front() + 1;
        }
#pragma omp taskwait
      }
    }
  }
  return mine.back().values.front() == steps;
}

bool reads_as_failed(const Transfer& sending) {
  if (sending.completion().ok()) std::fputs("the cancelled send reads as delivered\n", stderr);
  return !sending.completion().ok();
}

/// A transfer is used once, and then for a send whose task is cancelled before it starts.
bool cancel_a_send(const Node& node) {
  std::vector<Block> blocks(1);
  post_receives(node, blocks);
  Transfer sending;
#pragma omp parallel
#pragma omp single
  {
    {
      Throttle throttle;
      make_send_task(&node, 0, &sending, throttle.admit());
      make_receive_task(blocks.data(), throttle.admit());
    }
    Throttle throttle;
    const auto admitted = throttle.admit(2);
#pragma omp taskgroup
    {
      cancel_the_group();
      make_send_task(&node, 1, &sending, admitted);
    }
  }
  return reads_as_failed(sending);
}

bool cancel_a_task_that_shares_its_admission(const Node& /*node*/) {
  Transfer transfer;
  transfer.callback()({});
#pragma omp parallel
#pragma omp single
  {
    Throttle throttle;
    const auto admitted = throttle.admit(2);
#pragma omp taskgroup
    {
      cancel_the_group();
      omp_event_handle_t event{};
#pragma omp task detach(event) shared(transfer, admitted)
      transfer.fulfil_when_done(event, admitted);
    }
  }
  return true;
}

/// A search runs until the peer's block tells it to stop.
bool stop_a_search(const Node& node) {
  std::vector<Block> stop(1);
  Block* const block = stop.data();
  post_receives(node, stop);
  post_sends(node, 1);
  std::atomic<bool> has_begun = false;
  std::atomic<bool> has_cancelled = false;
  bool has_stopped = true;
#pragma omp parallel
#pragma omp single
#pragma omp taskgroup
  {
#pragma omp task
    {
      has_begun = true;
      for (int steps_too_many = 0; steps_too_many < 1000; steps_too_many += has_cancelled ? 1 : 0) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
#pragma omp cancellation point taskgroup
      }
      has_stopped = false;
    }
    while (!has_begun) std::this_thread::yield();  // So that another thread searches.
    Throttle throttle;
    make_receive_task(block, throttle.admit(2));
#pragma omp task depend(in : *block)
    {
      has_cancelled = true;
#pragma omp cancel taskgroup
    }
  }
  if (!has_stopped) std::fputs("the cancelled search goes on\n", stderr);
  return has_stopped && block->values == ones;
}

/// The cancel drops the task that fills a block, behind which that block's send is queued.
bool cancel_what_fills_a_block(const Node& /*node*/) {
  Block edge;
  bool is_stale = false;
  under_a_throttle([block = &edge, stale = &is_stale](Throttle& throttle) {
    const auto admitted = throttle.admit(3);
    std::atomic<bool> are_queued = false;
    omp_event_handle_t event{};
#pragma omp taskgroup
    {
#pragma omp task depend(out : *block) shared(are_queued)
      {
        while (!are_queued) std::this_thread::yield();
#pragma omp cancel taskgroup
      }
#pragma omp task depend(out : *block)
      block->values = ones;
#pragma omp task detach(event) depend(in : *block)
      {
        *stale = block->values != ones;
        block->transfer.callback()({});
        block->transfer.fulfil_when_done(event, admitted);
      }
      are_queued = true;
    }
  });
  if (is_stale) std::fputs("a send's task ran with a block that nobody had filled\n", stderr);
  return !is_stale;
}

/// The cancel has nothing to do with the receive, which has ended by then.
bool cancel_after_a_success(const Node& node) {
  std::vector<Block> posted_early(1);
  post_receives(node, posted_early);
  post_sends(node, 1);
  under_a_throttle([&](Throttle& throttle) {
    make_receive_task(posted_early.data(), throttle.admit(2));
#pragma omp taskwait
#pragma omp taskgroup
    cancel_the_group();
  });
  const landfall::Completion& done = posted_early.front().transfer.completion();
  std::fputs(done.error.message.c_str(), stderr);
  return done.ok();
}

std::jthread exchange_late(const Node& node, std::vector<Block>& halo) {
  post_receives(node, halo);
  return std::jthread([&node] {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    post_sends(node, 1);
  });
}

/// The barrier of `single` comes before the group's end.
bool open_a_group_around_single(const Node& node) {
  std::vector<Block> halo(1);
  Block* const block = halo.data();
  const std::jthread sender = exchange_late(node, halo);
#pragma omp parallel
#pragma omp taskgroup
#pragma omp single
  {
    Throttle throttle;
    const auto admitted = throttle.admit(2);
#pragma omp task
    make_receive_task(block, admitted);
  }
  return block->last() == 1;
}

/// A late block releases a send and a receive, while the thread waits for that receive.
bool wait_behind_a_late_block(const Node& node) {
  std::vector<Block> first(1);
  Block second;
  Transfer sending;
  node.receive(1 - node.rank(), 1, second.values, second.transfer.callback());
  const std::jthread sender = exchange_late(node, first);
  under_a_throttle(
      [self = &node, late = first.data(), next = &second, send = &sending](Throttle& throttle) {
        const auto admitted = throttle.admit(3);
        make_receive_task(late, admitted);
        omp_event_handle_t event{};
#pragma omp task detach(event) depend(in : *late)
        {
          self->send(1 - self->rank(), 1, ones, send->callback());
          send->fulfil_when_done(event, admitted);
        }
#pragma omp task detach(event) depend(in : *late) depend(out : *next)
        next->transfer.fulfil_when_done(event, admitted);
#pragma omp taskwait depend(in : *next)
      });
  return second.last() == 1;
}

/// All ranks follow one random program, in which half of the receives are not deferred.
bool follow_a_random_program(const Node& node) {
  std::vector<Block> blocks(8);
  std::vector<Transfer> transfers(5000);
  under_a_throttle([&, self = &node](Throttle& throttle) {
    std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): all ranks draw the same
    for (Tag tag = 0; tag < transfers.size(); ++tag) {
      const landfall::Rank from = random() % self->size();
      const landfall::Rank to = random() % self->size();
      Block* const block = &blocks[random() % blocks.size()];
      const bool is_deferred = random() % 2 == 0;
      Transfer* const transfer = &transfers[tag];
      const auto admitted = throttle.admit();
      omp_event_handle_t event{};
      if (self->rank() == from && from == to) {
#pragma omp task depend(inout : *block)
        ++block->values.front();
      } else if (self->rank() == from) {
#pragma omp task detach(event) depend(in : *block)
        {
          self->send(to, tag, block->values, transfer->callback());
          transfer->fulfil_when_done(event, admitted);
        }
      } else if (self->rank() == to) {
#pragma omp task detach(event) depend(out : *block) if (is_deferred)
        {
          self->receive(from, tag, block->values, transfer->callback());
          transfer->fulfil_when_done(event, admitted);
        }
      }
    }
  });
  return true;
}

/// Calls the runtime past the adapter, as the host of a plug-in does.
template <typename Result = void, typename... Arguments>
void call_as_a_host(const char* name, Arguments... arguments) {
  reinterpret_cast<Result (*)(Arguments...)>(dlsym(RTLD_NEXT, name))(arguments...);
}

bool let_a_host_fulfil_an_undeferred_task(const Node& /*node*/) {
  under_a_throttle([](Throttle& throttle) {
    throttle.admit();
    omp_event_handle_t event{};
#pragma omp task detach(event) depend(out : throttle) if (false)
    call_as_a_host("omp_fulfill_event", event);
  });
  return true;
}

bool let_a_host_cancel_a_reuse(const Node& node) {
  std::vector<Block> blocks(1);
  post_receives(node, blocks);
  Transfer sending;
  under_a_throttle([&](Throttle& throttle) {
    constexpr int task_group = 8;
    const auto admitted = throttle.admit(4);
    make_send_task(&node, 0, &sending, admitted);
    make_receive_task(blocks.data(), admitted);
#pragma omp taskwait
    call_as_a_host("GOMP_taskgroup_start");
#pragma omp task if (false)
    call_as_a_host<bool>("GOMP_cancel", task_group, true);
    make_send_task(&node, 1, &sending, admitted);
    call_as_a_host("GOMP_taskgroup_end");
  });
  return reads_as_failed(sending);
}

/// The block comes while the thread waits for a group whose task depends on that block's consumer.
bool wait_in_a_group(const Node& node) {
  std::vector<Block> halo(1);
  Block* const block = halo.data();
  const std::jthread sender = exchange_late(node, halo);
  long sum = 0;
  under_a_throttle([block, total = &sum](Throttle& throttle) {
    make_receive_task(block, throttle.admit(3));
#pragma omp task depend(in : *block) depend(out : *total)
    *total = block->last();
#pragma omp taskgroup
#pragma omp task depend(inout : *total)
    ++*total;
  });
  return sum == 2;
}

/// It needs a process of its own, since libomp would put the lowered threads into later teams.
bool lower_workers_only_when_asked(const Node& /*node*/) {
  const auto lowered_threads = [] {
    int count = 0;
#pragma omp parallel reduction(+ : count)
    count += sched_getscheduler(0) == SCHED_IDLE ? 1 : 0;
    return count;
  };
  bool is_right = false;
  std::jthread([&] {  // The main thread still has to close the node.
    const int before = lowered_threads();
    landfall::openmp::lower_workers();
    is_right = before == 0 && lowered_threads() == 3;
  })
      .join();
  return is_right;
}

int count_cores_of(pid_t thread) {
  cpu_set_t cores;
  sched_getaffinity(thread, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

/// OMP_PLACES is for the team, so the launcher's cores are those of the rank.
bool has_all_cores(const char* who) {
  if (count_cores_of(0) == count_cores_of(getppid())) return true;
  std::fprintf(stderr, "%s lacks some of the rank's cores\n", who);
  return false;
}

bool leave_a_worker_unbound(const Node& node) {
  bool is_unbound = false;
  landfall::block_on([&](landfall::Callback then) {
    node.drain([&, then = std::move(then)](landfall::Completion done) mutable {
      is_unbound = has_all_cores("the pool's worker");
      then(std::move(done));
    });
  });
  return is_unbound;
}

/// Before OpenMP starts, as a program may that places its ranks itself.
void keep_one_core() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(sched_getcpu(), &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

bool keep_a_worker_on_one_core(const Node& node) {
  return landfall::block_on<bool>([&](auto answer) {
    node.drain([answer = std::move(answer)](const landfall::Completion&) mutable {
      answer(count_cores_of(0) == 1);
    });
  });
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::map<std::string_view, bool (*)(const Node&)> uses{
      {"dependence", [](const Node& node) { return wait_on_a_dependence(node, 20); }},
      {"many-dependences", [](const Node& node) { return wait_on_a_dependence(node, 20'000); }},
      {"update", wait_behind_an_update},
      {"send-from-a-task", send_from_a_task},
      {"priority", prefer_the_receive},
      {"slow-peer", wait_for_a_slow_peer},
      {"unadmitted", make_more_tasks_than_admitted},
      {"subtasks", use_many_subtasks},
      {"worker-cores", leave_a_worker_unbound},
      {"caller-cores", [](const Node&) { return has_all_cores("the caller of join"); }},
      {"own-cores", keep_a_worker_on_one_core},
      {"cancel", cancel_a_send},
      {"cancel-shared", cancel_a_task_that_shares_its_admission},
      {"stop", stop_a_search},
      {"cancel-after-success", cancel_after_a_success},
      {"group-around-single", open_a_group_around_single},
      {"cancel-the-filling", cancel_what_fills_a_block},
      {"late-block", wait_behind_a_late_block},
      {"host-fulfils", let_a_host_fulfil_an_undeferred_task},
      {"host-cancels", let_a_host_cancel_a_reuse},
      {"random", follow_a_random_program},
      {"lowered", lower_workers_only_when_asked},
      {"group", wait_in_a_group},
      {"reduction", throttle_inside_a_reduction}};
  if (std::string_view(argv[1]) == "own-cores") keep_one_core();
  landfall::ThreadPool pool(1, landfall::WorkerClass::normal);
  const Node node = Node::join(landfall::Options::from_environment(), pool);
  const bool is_right = uses.at(argv[1])(node);
  landfall::block_on([&](auto then) { node.drain(std::move(then)); });
  return is_right ? 0 : 1;
}
