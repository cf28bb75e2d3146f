#pragma once

#include <map>

#include "chaos/record/entries.hpp"
#include "landfall/function.hpp"

namespace landfall::chaos {

/// Tasks to run at given times. Those due at the same time keep their order.
class TimerQueue {
 public:
  void at(Micros due_us, Function<void()> task) { tasks_.emplace(due_us, std::move(task)); }
  void after(Micros delay_us, Function<void()> task) { at(now_us() + delay_us, std::move(task)); }

  void run_due() {
    const Micros time_us = now_us();
    while (!tasks_.empty() && tasks_.begin()->first <= time_us) {
      tasks_.extract(tasks_.begin()).mapped()();
    }
  }

  [[nodiscard]] bool empty() const { return tasks_.empty(); }

 private:
  std::multimap<Micros, Function<void()>> tasks_;
};

}  // namespace landfall::chaos
