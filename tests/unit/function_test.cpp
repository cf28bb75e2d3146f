#include "landfall/function.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <memory>

namespace landfall {
namespace {

/// Counts its calls in `*calls`, and its live copies in `calls.use_count()`.
template <std::size_t padding_bytes, std::size_t alignment = alignof(void*)>
struct alignas(alignment) Counter {
  void operator()(int step) {
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(this) % alignment, 0U);
    *calls += step;
  }

  std::shared_ptr<int> calls;
  std::array<char, padding_bytes> padding{};
};

template <typename T>
class FunctionOf : public testing::Test {
 protected:
  std::shared_ptr<int> calls_ = std::make_shared<int>(0);
};
using Callables = testing::Types<Counter<32>, Counter<33>, Counter<8, 32>>;
TYPED_TEST_SUITE(FunctionOf, Callables);

TYPED_TEST(FunctionOf, CanBeCalledAfterMoves) {
  Function<void(int)> first = TypeParam{this->calls_};
  first(1);
  Function<void(int)> second = std::move(first);
  second(2);
  first = std::move(second);
  first(4);
  EXPECT_EQ(*this->calls_, 7);
  EXPECT_EQ(this->calls_.use_count(), 2);
}

TYPED_TEST(FunctionOf, ReleasesItsCapturesWhenAssignedOrDestroyed) {
  {
    Function<void(int)> function = TypeParam{this->calls_};
    function = {};
    EXPECT_FALSE(function);
    EXPECT_EQ(this->calls_.use_count(), 1);
    function = TypeParam{this->calls_};
    EXPECT_TRUE(function);
  }
  EXPECT_EQ(this->calls_.use_count(), 1);
}

TEST(Function, TakesMoveOnlyCapturesAndArguments) {
  int sum = 0;
  Function<void(std::unique_ptr<int>)> add =
      [&sum, mine = std::make_unique<int>(2)](std::unique_ptr<int> yours) { sum = *mine + *yours; };
  add(std::make_unique<int>(3));
  EXPECT_EQ(sum, 5);
  EXPECT_FALSE(std::is_copy_constructible_v<Function<void()>>);
}

TEST(Function, CanBeAssignedOneThatItsOwnCapturesHold) {
  struct Link {
    Function<void()> next;
  };
  const auto calls = std::make_shared<int>(0);
  auto link = std::make_unique<Link>(Link{[calls] { ++*calls; }});
  Function<void()>& next = link->next;
  Function<void()> current = [link = std::move(link)] {};
  current = std::move(next);
  ASSERT_TRUE(current);
  current();
  EXPECT_EQ(*calls, 1);
}

TEST(Function, IsEmptyIfMadeFromAnEmptyCallable) {
  using Target = Function<void(int)>;
  EXPECT_FALSE(Target(std::function<void(int)>()));
  EXPECT_FALSE(Target(std::function<bool(long)>()));
  EXPECT_FALSE(Target(Function<void(const int&)>()));
  EXPECT_FALSE(Target(static_cast<void (*)(int)>(nullptr)));

  EXPECT_TRUE(Target(std::function<void(int)>([](int) {})));
  EXPECT_TRUE(Target(Function<void(const int&)>([](int) {})));
  EXPECT_TRUE(Target(+[](int) {}));
}

TEST(Function, IgnoresAnyOtherCallablesTruthValue) {
  struct Flag {
    explicit operator bool() const { return false; }
    void operator()() const {}
  };
  EXPECT_TRUE(Function<void()>(Flag()));
}

TEST(Function, KeepsFortyEightBytesOfCapturesInsideItself) {
  const void* place = nullptr;
  Function<void()> function = [&place, data = std::array<char, 40>{}] { place = &data; };
  function();
  EXPECT_GE(place, static_cast<void*>(&function));
  EXPECT_LT(place, static_cast<void*>(&function + 1));
}

}  // namespace
}  // namespace landfall
