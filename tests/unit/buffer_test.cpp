#include "landfall/buffer.hpp"

#include <gtest/gtest.h>

#include <array>
#include <list>
#include <string>
#include <string_view>
#include <vector>

namespace landfall {
namespace {

template <typename T>
constexpr bool can_send = std::is_convertible_v<T, ConstBuffer>;
template <typename T>
constexpr bool can_receive = std::is_convertible_v<T, MutableBuffer>;

TEST(Buffer, ATemporaryContainerDoesNotCompile) {
  EXPECT_FALSE(can_send<std::vector<int>>);
  EXPECT_FALSE(can_send<const std::vector<int>>);
  EXPECT_FALSE(can_send<std::string>);
  EXPECT_FALSE((can_send<std::array<char, 8>>));
  EXPECT_FALSE(can_receive<std::vector<int>>);
  EXPECT_FALSE((std::is_constructible_v<ConstBuffer, std::vector<int>&&>));
}

TEST(Buffer, NamedContainersAndViewsCompile) {
  EXPECT_TRUE(can_send<const std::vector<int>&>);
  EXPECT_TRUE(can_send<std::string_view>);
  EXPECT_TRUE(can_send<std::span<const double>>);
  EXPECT_TRUE(can_receive<std::string&>);
  EXPECT_TRUE(can_receive<std::span<double>>);
}

TEST(Buffer, ReadOnlyMemoryCannotBeReceivedInto) {
  EXPECT_FALSE(can_receive<const std::vector<int>&>);
  EXPECT_FALSE(can_receive<std::string_view>);
  EXPECT_FALSE(can_receive<ConstBuffer>);
}

TEST(Buffer, OnlyContiguousPlainDataCompiles) {
  EXPECT_FALSE(can_send<std::vector<std::string>&>);
  EXPECT_FALSE(can_send<std::list<int>&>);
  EXPECT_FALSE(can_send<std::vector<bool>&>);
}

/// Like a row of a column-major matrix, or a grid whose size is that of its first dimension.
struct Strided {
  [[nodiscard]] double* data() const { return first; }
  [[nodiscard]] std::size_t size() const { return count; }

  double* first;
  std::size_t count;
  std::size_t stride;
};

TEST(Buffer, DataAndSizeAloneDoNotProveThatItIsContiguous) {
  EXPECT_FALSE(can_send<Strided&>);
  EXPECT_FALSE(can_receive<Strided&>);
  EXPECT_FALSE(LastingRange<Strided&>);
}

TEST(Buffer, CountsBytesRatherThanElements) {
  std::vector<double> values(5);
  const MutableBuffer buffer = values;
  EXPECT_EQ(static_cast<void*>(buffer.bytes().data()), values.data());
  EXPECT_EQ(buffer.bytes().size(), 5 * sizeof(double));
  EXPECT_TRUE(ConstBuffer().bytes().empty());
}

}  // namespace
}  // namespace landfall
