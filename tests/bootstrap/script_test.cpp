#include "bootstrap/script.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace landfall::bootstrap {
namespace {

std::string script_in(const std::vector<std::string>& command) {
  return script_among(command.front(), std::span(command).subspan(1));
}

TEST(Scripts, AreFoundBehindOptionsAndTheirValues) {
  EXPECT_EQ(script_in({"python3.11", "-uW", "ignore", "-Xdev", "bin/a.py", "-c", "7"}), "a.py");
  EXPECT_EQ(script_in({"python3", "-m", "solver", "7"}), "solver");
  EXPECT_EQ(script_in({"python3", "-msolver", "7"}), "solver");
  EXPECT_EQ(script_in({"perl", "-I", "lib", "-MTime::HiRes", "a", "7"}), "a");
  EXPECT_EQ(script_in({"julia", "-t", "4", "--project", "a.jl"}), "a.jl");
}

TEST(Scripts, AreNeverGuessed) {
  EXPECT_EQ(script_in({"python3", "-uc", "work(7)", "7.in"}), "");
  EXPECT_EQ(script_in({"python3", "-", "7.in"}), "");
  EXPECT_EQ(script_in({"julia", "--threads", "4", "a.jl"}), "");
  EXPECT_EQ(script_in({"solver", "7.in"}), "");
}

}  // namespace
}  // namespace landfall::bootstrap
